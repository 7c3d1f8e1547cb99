# An outdated packet states an evidence version that had other counts (open)

- **Found by** `TestMonthlyImportsUnderLoadAndCrashes -imports 60` at 40 queries/s and twice its budget, in two of four runs. A packet for `NSCLC|BRAF` stated version 19 with 18 patients, where that version's packet has 21.
  A model tester kept the second such run's files, and recomputed the outdated packet of each of the 854 logged profiles in each of the 61 stored versions.
- **The site is wrong, in the version number.** 42 of those 8,946 packets stated a version whose packet was another release. The checker is unchanged.
- **Cause.** A version keeps no earlier decisions, so `findPaidRelease` and `findLastGeneration` infer them from the current rows.
  1. In 35, the search applied the guard's current omissions to an earlier generation. Here, the rows up to version 14 without two omitted patients equal the paid packet of `LUAD|BRAF`, which `NSCLC|BRAF` never had.
  2. The other 7 had no omission. A correction gives that result: it moves a row to a later generation, so the three patients that ended the paid packet seem to have come later.
- **Effect.** The packet is a release that the site has already sent, of matching patients' current courses, and `unsent_bound` is computed from the current packet. So the counts, the coverage and the guard hold, by reading of the code.
  The attestation and the audit by patient use the version that was served, not the stated one.

| option | result |
|---|---|
| No replay with omissions | It loses 1,314 of the 8,946 replays, which become payments, bounds or refusals, and leaves the 7 |
| State the version that first held the release | The attestation recomputes the packet's bytes, so it would report saved answers as discrepancies. For cause 1, that version's packet differs too |
| Store each generation's decisions | A new evidence format. Not built |

- **Wrong guess.** That the checker had read another ledger than the import. A simulation of 37 imports, with and without pruning, had no wrong version in 6,115 packets.
- **Test.** `TestKnownIssueOutdatedPacketStatesAVersionWithOtherCounts` shows the correction. Only the run above shows cause 1.
