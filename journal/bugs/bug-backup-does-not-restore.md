# A backup from a pause did not restore

Found by the `site` tester, a model. A backup held two rebuilds from a pause. An earlier backup was restored first, and applied both withdrawals in one rebuild. The later backup then left the site unready.

The disk's lineage had forked from the published one, and the rebuild log could be followed only from the disk's newest version. A restore now goes back to the common parent if only rebuilds follow it, which were never published.
The digest in the version's name still proves the result before it is stored. The cost was not measured. Test: `TestBackupWithUnpublishedRebuildsRestores`.

A later `site` tester, a model, read that the search for the parent covered only the newest page of the log, so it failed after two unpublished rebuilds under large definitions. It now covers every page. Test: `TestParentOpensAcrossPagesOfTheLog`.

## What no restore can recover

- A backup from before the last import lacks the courses of packets that were sent. The guard needs them, and they may not leave the hospital, so the store cannot supply them. Importing the same export again does not give the same version either, since its decisions depended on the lost ledger.
  The manual promises a restore only from a backup since the last import, and that a site without its newest version publishes nothing.
- A pause given while the store is down exists only in the hospital. Its marker was in `data_dir` alone, and is now in `credentials_dir` too (`TestPauseWithoutTheStoreSurvivesTheLossOfTheDataDirectory`; one more fsync).
  If both are lost, the store and the backup equal those of a site that was never paused. Starting every restored site paused would break the promise that a restore keeps the site's mode.
  Failing the command would break the promise that `pause` works without the store, and would still lose the pause.
