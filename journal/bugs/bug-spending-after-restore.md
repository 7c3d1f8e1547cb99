# `spent` and a requester's total fell after a restore

Found by the `store` and `site` testers, both models. A site that was stopped during a restore of the store reported 807 points after 999. After a kill and a site restore, the only requester obtained 960 points for a share of 800.

The journal recorded `spent` only with a first release, so a later forfeit was only in the store. The store had each requester's total only as of the last reservation, and the forfeited block was charged to no requester.

A forfeit is now a checkpoint on the disk, at the cost of one fsync.

A first fix charged the last block to each listed requester if the journal was marked as restored or was behind the store. A file-system snapshot from within the block still passed for the crashed disk.
No site can tell those two apart, so the register now holds a reservation for each listed requester in place of its total, and every start counts it as spent. The mark is gone, and the register's format is the same.

| option | outcome |
|---|---|
| charge each forfeit to every requester | a newcomer loses points, and a small share is locked out; it failed `TestRequesterShareSurvivesLostJournal` |
| a store write before each paid packet | [calls fail with a paused coordinator](bug-site-open-issues.md) |
| a reservation for each of the 32 highest spenders, kept | a quarter of the remaining share above 100 points, and at most the site's block |

Under the default share the site's block is the smaller one until most of the share is spent, so the site writes no more often than before.

**Cost.** A crash, or the loss of every connection, takes up to one block from each listed share; before, it took none. The last 100 points, and so a small share, lose nothing.
Each packet within them waits for a swap, as does a requester's first packet while the list has room. In the test, 1 of 180 packets waited. Latency was not measured.

Tests: `TestForfeitSurvivesARestoreOfTheStore`, `TestOldJournalDoesNotRenewAShare`, `TestCleanStopForfeitsNothingOfAShare`, `TestRequesterWaitsOnlyAtBothEndsOfAShare`, `TestRequesterSpendsNothingBeyondAnUnconfirmedSwap`.
