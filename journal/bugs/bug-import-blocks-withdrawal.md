# A suspended import or backup held up withdrawals, and a stopped worker held up a site

**Found by** a model tester. While `site import` was suspended, a withdrawal hung with the patients still in packets, a second one was not saved, and a restarted site did not serve.

**Cause.** The site waited for another process without a timeout, inside its reconciliation: for the import lock, and for a worker.

**Fix.** Those commands [hold the lock only to commit](../command-locks.md), and the site waits 5 s for it. A worker sends the heartbeats that a command's process already sent.
The site kills one that is silent for 30 s or takes 20 minutes. Both limits double after each timeout, because a fixed one would keep a large site on a slow host from ever finishing.

**A start with a rebuild.** A site reported its [load](bug-loading-site-counts-as-offline.md) and not the rebuild that can follow, so it counted as offline in a planned restart. The reports now last until it attaches, for up to 2 minutes.
After a crash or a restore it still counts as offline until then. It has been so throughout its outage, follow-ups cover those answers, and that entry records the failed queries that the alternative gave.

**Test.** `TestWithdrawalsTakeEffectWhileAnImportIsSuspended`, `TestSiteStartsAndRebuildsWhileABackupIsSuspended`, `TestWithdrawalsAreSavedAndStopThePacketsWhileTheImportLockIsHeld`,
`TestSiteReplacesAStoppedWorker` and `TestStartingSiteReportsItsRebuild`.
