# After a restore of the store, a site's backup did not restore

**Found by** the tester of the manual, a model. The site and the store were backed up, the definition changed twice, and the store was restored. The site's backup then never served: `the store has no definition`. af72ff6 has it too.

**Cause.** The rebuild log named a stored definition only by its key. A restored store lacks the definitions since its backup, and the authority uploads only the current one.

**Fix.** The log holds the files of each definition that it names, as it did for a site's own files. The site already writes its log back after a restore.

**Cost.** Each site's log grows by one compressed copy of each definition since its last import. With files of 513 KB and a link of 2 Mbit/s, the `site` tester's withdrawal took 11.1 s instead of 1.9 s, and the site downloaded 2.6 MB instead of 20 KB (one run each).
Every reconciliation reads the newest page, and every rebuild writes it. No query failed or was late. An entry that would exceed 1 MB with the files still relies on the store's copy.

**Test.** `TestBackupRestoresAfterTheStoreLostADefinition`.

**Open.** `network define` refuses files that compress to over 1 MiB, and a page of the log holds 8 KiB less. On real processes, the backup restored with 1,030,000 bytes. With 1,044,000 the site stayed at 503 with `the store has no definition`,
and answers listed it as missing; a backup from after the store's restore served. `TestKnownIssueLargestDefinitionIsNotLogged` shows it.
Splitting the files over pages is a new stored format. A lower limit would refuse a definition that a network may already use, and would not cover a large withdrawal in the same entry.

## A paused site did not write its log back

**Found by** the `site` tester, a model. After a backup, a withdrawal, a pause, a restore of the store and the loss of the disk, `site enable` exited with 1.

**Cause.** Every mode writes the settings back, which name the published version, but only an enabled site wrote the log.

**Fix.** A site that is paused or has left also saves its log, if that has the published version's entry. After an unpublished import it has none, and must not replace the store's. A failure is logged and retried, and does not fail the pause.

**Cost.** Such a site reads the newest page about once a minute, as an enabled one does.

**Test.** `TestSiteThatIsNotEnabledWritesItsRebuildLogBack`.
