# What a site still gets wrong

The `site` testers, all models, found these, or the manual already stated them. Each has a test that is expected to fail.

**An id change without a link or a recognizable record.** [No site can decide it](bug-changed-id-without-a-link.md).

**Snapshots.** Spending within a block leaves no trace in the store. A resumed process whose streams survive has the same memory and gets the same replies as the original, and a disk snapshot from within the block
equals the disk of a site that crashed then. So only a store write before each paid packet can reveal either. A start forfeits the block, and [each requester's](bug-spending-after-restore.md), so only the resume is open.

That was built as a prototype: each commit of a paid release swapped the budget register before its replies. With 16 new sites at 80 ms and 200 queries/s, two alternating runs each:

| build | p50, ms | p99, ms | store CPU per query, ms |
|---|---|---|---|
| blocks, kept | 128, 122 | 198, 200 | 1.27, 1.27 |
| a swap before each paid reply | 190, 191 | 721, 725 | 1.68, 1.75 |

Latency alone would not rule it out, so it was also run with 400 sites at 200 queries/s, 8 sites killed and one coordinator paused for 8 s, in three alternating runs of 6,000 queries:

| build | failed calls | needless escalations | patients at late sites | store CPU per query, ms |
|---|---|---|---|---|
| blocks, kept | 0, 0, 0 | 0, 0, 0 | 1.0% | 9.2 to 9.9 |
| a swap before each paid reply | 1, 2, 2 | 0, 1, 0 | 2.7% | 18.7 to 18.9 |

All failures came in the half with the pause. The prototype thus broke the deadline under one ordinary fault, to prevent a loss whose trigger [the manual forbids](../../docs/store.md#memory-snapshots).

A second prototype hedged the swap. It ran beside the fsync, without a ping, and went through a further coordinator after each 200 ms without a result.
24 new sites on three cores of a shared machine got 6,000 queries at 200/s, while a coordinator and then a store node paused for 8 s. Three alternating runs each:

| most distant regions | build | p99, ms | failed calls | needless escalations |
|---|---|---|---|---|
| 80 ms | blocks, kept | 334, 346, 465 | 0, 0, 0 | 0, 0, 0 |
| 80 ms | a hedged swap | 973, 949, 1,138 | 0, 0, 0 | 0, 0, 0 |
| 200 ms | blocks, kept | 788, 1,401, 1,409 | 0, 0, 0 | 0, 0, 0 |
| 200 ms | a hedged swap | a miss in each run | 115, 1,117, 99 | 613, 613, 584 |

On two saturated cores at 80 ms it had 0, 16 and 1 misses, and blocks had none. It was not adopted. The likely causes were not traced: a paid packet waits for the swap in flight and then
for its own, and at 200 ms every swap is hedged, so the proposals compete. A delay that follows the round trip removes only the second.

A third prototype had that delay: the smoothed duration of a swap plus four deviations, at least 1.5 times that duration, with the last responding coordinator first. 24 new sites at 200 ms got 4,800 queries of 200 requesters at 200/s,
on four cores of a shared machine, while a coordinator paused for 8 s. It had 456 and 123 failed calls and 66 and 20 needless escalations, many of them before the pause; another job shared the cores in its first run.
Blocks had 12 and 6 failed calls with the [same ledger](bug-forfeits-displace-a-requester.md), and no needless escalation. It was not adopted.

The loss stays below one block. The test models the snapshot with the ledger's own calls, and takes none of a real process.
Test: `TestKnownIssueUnnoticedResumeSpendsABlockTwice`.

**Restores.** [What no restore can recover](bug-backup-does-not-restore.md) has the reasons.
Tests: `TestKnownIssuePauseWithoutTheStoreIsLostWithTheDisk`, `TestKnownIssueBackupFromBeforeTheLastImportDoesNotServe`.

**The keyed catalog.** An answer must never overstate its coverage, so it needs a bound of the packet of a site that it did not hear. A site that is switched off takes no part in that lookup, and so can neither charge nor log it.
Whatever a coordinator can learn about such a site, it can also learn about a paused one, by ignoring its replies. Withholding the paused site's token changes nothing, since every other site computes the same one.
Nor does withdrawing its table, of which the coordinators have copies. A key for each site would leave only the coarse bound for an offline one, with which [suggestions fell from 55% to 35%](../online-definitions.md),
against the target of 0.1% needless escalations.
Test: `TestKnownIssuePausedSiteSendsCatalogTokens`.
