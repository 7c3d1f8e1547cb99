# Duplicate sites counted twice after an import or a restore

**Found by** a model tester. One of two sites with the same export imported it again, after a renamed OncoTree code or under newer rules for survival outcomes. Both then counted. So did a copy that returned after a restore of the store, in the queries in flight.

**Cause.** The sketch hashed the stored code and the derived outcomes. An unconfirmed site had no sketch, and a query kept the duplicates of its first roster.

**Fix.** A second sketch has the current codes and only the response, and either one marks a pair. The first stays for sites of the previous release, and tells exact copies. An unconfirmed site keeps its sketches, and a query adds the pairs of any roster that confirms a packet.
Keeping a site's former sketch was rejected: a hospital that corrects a wrong export would stay marked.

**Cost.** Up to 321 bytes in the registration of a site with survival outcomes, and a second pass over its records. A release that reads drugs or lines differently can still unmark a pair until both sites import.

**Tests.** `TestSameExportIsADuplicateUnderOtherImportRules`, `TestStableSketchMarksDuplicates`, `TestDuplicatesStayMarkedAfterARestore` and `TestRunningQueryAddsTheDuplicatesOfANewerRoster`.
