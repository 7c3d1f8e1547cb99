# What a site still gets wrong

The `site` testers, all models, found these, or the manual already stated them. All but the last have a test that is expected to fail.

**An id change without a link or a recognizable record.** [No site can decide it](bug-changed-id-without-a-link.md).

**Snapshots.** Spending within a block, and replays, leave no trace in the store. A resumed process whose streams survive has the same memory and gets the same replies as the original, so only a store write before each packet would reveal it. That was not built.
[The requester's total](bug-spending-after-restore.md) and [the missing gap](bug-audit-import-rows.md) have the same cause. The tests model the snapshot with the ledger's and the log's own calls; none takes one of a real process.
Tests: `TestKnownIssueUnnoticedResumeSpendsABlockTwice`, `TestKnownIssueSnapshotLowersARequestersTotal`, `TestKnownIssueResumeBeforeASwapLeavesNoGap`.

**Restores.** [What no restore can recover](bug-backup-does-not-restore.md) has the reasons.
Tests: `TestKnownIssuePauseWithoutTheStoreIsLostWithTheDisk`, `TestKnownIssueBackupFromBeforeTheLastImportDoesNotServe`, `TestKnownIssueFullRebuildLogOutdatesABackup`.

**The keyed catalog.** An answer must bound the packet of a site that it did not hear, and that site can neither charge nor log the lookup. A paused site could withhold its token, but every other site computes the same one. No change was tried.
Test: `TestKnownIssuePausedSiteSendsCatalogTokens`.

**Small networks.** A patient weighs more in a smaller pool, and the offset of the rates does not grow with that. A larger offset was not tried.
No quick test shows it. With 20 sites of up to 600 cases, 500 trials give 7.2% across an outage against the target of 7%; 50 trials give 12%, which is sampling error.
