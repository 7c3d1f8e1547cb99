# A rebuild counted courses for other therapies than an import

The `operator` tester, a model, found three cases. An added therapy that the dictionary lacks had no courses. An added targeted therapy counted courses with an unreadable finding
in its target. The upgrade from the first release counted `FOLFOX` rows also as `platinum`, charged them again and withheld other packets.

**Cause.** Unknown drugs are stored in lower case and were compared exactly. The rule for unreadable findings ran only in the import. A recovered course had only a therapy's
name, which the dictionary then expanded.

**Fix.** Names are compared as everywhere else. A stored course keeps the genes of its unreadable findings, and the import and the rebuild share one rule. A recovered course
counts for no other therapy of its own list. The stored fields are optional and in no fingerprint. Courses that an earlier release stored have no unread genes until the next import.

A row that the import dropped, or a list that it could not read for an unknown gene, is not stored. The site keeps their number, and after a change `site status` asks for an import.

**Test.** `TestRebuildAsksForTheRowsThatTheImportDropped`, `TestAddedTherapyCountsAsAfterAnImport`, `TestRecoveredCourseCountsForNoOtherTherapyOfItsTable`.
