# Forfeited shares displace the highest spender from the register

**Found by** the `site` tester, a model.

**Symptom.** 32 requesters spent 10 points each, and the site crashed and was backed up. Another requester spent 140 points, and after a restore obtained the whole share of 800 again.

**Cause.** There were two. Since d77c97f the register's list was ranked by totals that include forfeits, so after a crash the 32 outranked a higher spender.
And a full list did not bound an unlisted requester, who could pass all 32 within one block of the site. That gave the same 940 points without any crash before the backup.

**Fix.** The register also holds each listed requester's points without forfeits, which rank the list. An unlisted requester may spend only as much as the last listed one, and then waits for a swap that lists them.

That alone would have opened another hole. After a restore, the rank lacks what was spent within the last block, so lower spenders can displace that requester, and the next start would forget the forfeit.
The checkpoint therefore holds how far each total exceeds the journal.

**Cost.** One more field in the register and in the checkpoint; the earlier release ignores both. More packets wait for a swap. Of 3,000 packets of 10 points at a new site, in the ledger's test fixture:

| requesters | packets that waited, before | after, even traffic | after, Zipf traffic |
|---|---|---|---|
| 40 | 32 | 114 | 75 |
| 200 | 32 | 196 | 90 |
| 2,000 | 32 | 123 | 93 |

Swaps rose from about 121 to between 142 and 243. Latency was not measured. An older disk still renews what a requester outside the 32 has spent since, as the manual states.

**Tests.** `TestOldDiskDoesNotRenewTheShareOfANewHighestSpender`, `TestDisplacedRequesterKeepsTheRestoredTotal` and `TestRequesterBelowAFullListDoesNotWait`.
