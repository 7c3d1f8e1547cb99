# Forfeited shares displace the highest spender from the register

**Found by** the `site` tester, a model.

**Symptom.** 32 requesters spent 10 points each, and the site crashed and was backed up. Another requester spent 140 points, and after a restore obtained the whole share of 800 again.

**Cause.** There were two. Since d77c97f the register's list was ranked by totals that include forfeits, so after a crash the 32 outranked a higher spender.
And a full list did not bound an unlisted requester, who could pass all 32 within one block of the site. That gave the same 940 points without any crash before the backup.

**Fix.** The register also holds each listed requester's points without forfeits, which rank the list. An unlisted requester who passes the last listed one starts a swap that lists them, and waits for it only beyond a lead of 30 points.

That alone would have opened another hole. After a restore, the rank lacks what was spent within the last block, so lower spenders can displace that requester, and the next start would forget the forfeit.
The checkpoint therefore holds how far each total exceeds the journal.

**The lead.** The first fix had none, which is exact. But 75 to 196 of 3,000 packets then waited for a swap in the ledger's test fixture, instead of 32, and that broke the deadline under one ordinary fault.
24 new sites at 200 ms got 4,800 queries of 200 requesters at 200/s, on four cores of a shared machine, while one coordinator paused for 8 s:

| build | failed calls | p99, ms |
|---|---|---|
| before | 0, 0 | 1,416, 1,510 |
| no lead | 12, 6 | 1,808, 1,562 |
| a lead of 30 points, kept | 1, 0, 0, 0 | 1,409, 1,765, 1,373, 1,376 |

The first two alternated, and the third ran afterwards, twice with later unrelated changes. The cause of its one failure was not traced.

**Cost.** More swaps, and one more field in the register and in the checkpoint, which the earlier release ignores.

**Open.** If the site crashes before that swap and its disk then goes back, the requester is still unlisted, and spends again what the disk lost: at most the last listed total and 30 points.

**Tests.** `TestOldDiskDoesNotRenewTheShareOfANewHighestSpender`, `TestDisplacedRequesterKeepsTheRestoredTotal`, `TestRequesterBelowAFullListDoesNotWait`, `TestUnlistedRequesterWaitsOnlyBeyondTheLead` and `TestKnownIssueCrashBeforeARequesterIsListed`.
