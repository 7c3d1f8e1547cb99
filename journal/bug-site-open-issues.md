# What a site still gets wrong

The `site` testers, all models, found these, or the manual already stated them. All but the last have a test that is expected to fail.

**An id change without a link or a recognizable record.** [No site can decide it](bug-changed-id-without-a-link.md).

**Snapshots.** Spending within a block leaves no trace in the store. A resumed process whose streams survive has the same memory and gets the same replies as the original, and a disk snapshot from within the block
equals the disk of a site that crashed then. So only a store write before each paid packet can reveal either, or keep [the requester's total](bug-spending-after-restore.md).

That was built as a prototype: each commit of a paid release swapped the budget register before its replies. With 16 new sites at 80 ms and 200 queries/s, two alternating runs each:

| build | p50, ms | p99, ms | store CPU per query, ms |
|---|---|---|---|
| blocks, kept | 128, 122 | 198, 200 | 1.27, 1.27 |
| a swap before each paid reply | 190, 191 | 721, 725 | 1.68, 1.75 |

It breaks the README's cold latency by a factor of over two, and its store load grows with the number of sites, for a trigger that [the manual forbids](../docs/store.md#memory-snapshots). Charging every requester at each crash
would lock out the requesters of small sites. The loss stays below one block. The tests model the snapshot with the ledger's own calls; none takes one of a real process.
Tests: `TestKnownIssueUnnoticedResumeSpendsABlockTwice`, `TestKnownIssueSnapshotLowersARequestersTotal`.

**Restores.** [What no restore can recover](bug-backup-does-not-restore.md) has the reasons.
Tests: `TestKnownIssuePauseWithoutTheStoreIsLostWithTheDisk`, `TestKnownIssueBackupFromBeforeTheLastImportDoesNotServe`.

**The keyed catalog.** An answer must never overstate its coverage, so it needs a bound of the packet of a site that it did not hear. A site that is switched off takes no part in that lookup, and so can neither charge nor log it.
Whatever a coordinator can learn about such a site, it can also learn about a paused one, by ignoring its replies. Withholding the paused site's token changes nothing, since every other site computes the same one.
Nor does withdrawing its table, of which the coordinators have copies. A key for each site would leave only the coarse bound for an offline one, with which [suggestions fell from 55% to 35%](online-definitions.md),
against the target of 0.1% needless escalations.
Test: `TestKnownIssuePausedSiteSendsCatalogTokens`.

**Small networks.** A patient weighs more in a smaller pool, and the offset of the rates does not grow with that. A larger offset was not tried.
No quick test shows it. With 20 sites of up to 600 cases, 500 trials give 7.2% across an outage against the target of 7%; 50 trials give 12%, which is sampling error.
