# Entries that had lost only the store were never replaced

**Found by** a model tester.

**Symptom.** Both of two entries lost their paths to the store. Every call failed, although eight coordinators reached it.

**Cause.** The election counted the entries that respond, also if they were not ready.

**Fix.** It counts the ready ones. The witnesses still decide, so an entry that is only slow or starting is not replaced.

**Test.** `TestEntriesWithoutTheStoreAreReplaced` in `internal/testbed/simulation`.
