# Auditors' reads were missing from their log

**Found by** the `recovery` and `clients` testers, both models. After a restore from one node's backup, `token auditor-reads` exported 0 of 10 later reads.
And `explain` of a failed query was never logged.

**Cause.** A node's backup can lack one batch and hold later ones. The writer's search for the end passed that hole, and the export ended at it.
A coordinator that outlived a rollback left such a hole too. `explain` logged only through the read of a saved answer.

**Fix.** A writer records in its register the index at which it resumes, after each search and each restore. The export reads at least that far, and ends only at
32 absent batches, which also recovers the reads behind an existing hole. An unreadable batch is reported and hides no other. `explain` logs the timings of an unsaved query.

**Cost.** The first auditor's read after a coordinator's start takes one more register update. Its time was not measured.

**Tests.** `TestReadsAfterARestoreWithHolesAreExported`, `TestWriterThatOutlivesARollbackIsExported`, `TestUnreadableBatchHidesNoOther` and `TestTimingsOfAFailedQueryAreLogged`.
