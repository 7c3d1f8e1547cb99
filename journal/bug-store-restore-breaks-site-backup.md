# After a restore of the store, a site's backup did not restore

**Found by** the tester of the manual, a model. The site and the store were backed up, the definition changed twice, and the store was restored. The site's backup then never served: `the store has no definition`. af72ff6 has it too.

**Cause.** The rebuild log named a stored definition only by its key. A restored store lacks the definitions since its backup, and the authority uploads only the current one.

**Fix.** The log holds the files of each definition that it names, as it did for a site's own files. The site already writes its log back after a restore.

**Cost.** Each site's log grows by one compressed copy of each definition since its last import. With files of 513 KB and a link of 2 Mbit/s, the `site` tester's withdrawal took 11.1 s instead of 1.9 s, and the site downloaded 2.6 MB instead of 20 KB (one run each).
Every reconciliation reads the newest page, and every rebuild writes it. No query failed or was late. An entry that would exceed 1 MB with the files still relies on the store's copy.

**Test.** `TestBackupRestoresAfterTheStoreLostADefinition`.
