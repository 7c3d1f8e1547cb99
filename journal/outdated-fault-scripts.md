# Fault scripts and tests that ordered changes outdated

**Problem.** A script that fails on its precondition checks nothing, and can hide the return of its fault. So can a test that a redesign replaced.
A model that wrote none of the changes reviewed both kinds.

## Scripts

On commits 7869918e to 1735c7e4, 173 of the 182 scripts for earlier faults passed. So did the 20 cluster scripts, the 8 deployment scripts, and every clinical, input, report and CDS Hooks case.
Each outdated script was run again with only the adaptation below.

| script | why it fails | adaptation | result | the project's test |
|---|---|---|---|---|
| `imports/dashed-short-year-is-refused-despite-order` | An export without deaths withholds `alive_12m`, also in the control | `deaths_complete = true` | passes | `TestPositionOfAShortYearIsNotGuessed`, with the same dates |
| `imports/regimen-therapy-misses-one-row-per-drug` | the same | the same | passes | `TestOneRowPerDrugCountsForARegimenTherapy`, with the same rows |
| `record/consultation-deadline` | Method 4 suggests nothing for 9 against 8 responders of 20 | any status is accepted | passes in 2.71 s | `TestBroadenedConsultationMeetsTheDeadlineDespiteASlowSite` (new) |
| `record/unflagged-small-site` | With all sites, method 4 has no leader | that is accepted | passes: the late sites are awaited, and the answer without them is flagged | `TestSmallSitesThatOutweighTheirPatientsAreFlaggedAndAwaited` (new; the earlier test runs method 3) |
| `store/restore-reverts-definition` | Without the retired therapy, no other one is suggested | unranked rows are read too | passes | `TestRestoreKeepsTheDefinition` |
| `stress/import-saves-escalations` | The control's profile has no clear benefit | any answer with all sites is accepted, and the import may take 400 s | passed before the last fixes; not completed after them | `TestHoldDelaysFirstReleasesUntilTheImportEnds` and `TestSiteThatDefersEveryRequestNeverTimesOut` |
| `record/import-hold-escalation` | Its added rows lack the new `ecog` column of the synthetic cases | a 14th field | passes | the same two |

`store/slow-link-refill-livelock` is not outdated, but the shared machine saved too few answers in its 140 s. It passed with more time for that preparation on commit ebfdaef, and has not been completed since.

`stress/restart-during-import-saves-escalations` is not outdated either. It allows 60 s for a dry run of 200,000 patients on one core, and such an import took 63 CPU-seconds.
It passed once on 16 reserved cores, and exceeded that limit there on commit 1735c7e4, before its check. On shared cores, its cluster did not start within 90 s.

`network/calls-fail-after-heal` passed in one review and failed in the next. That was a [regression](early-refusal.md#the-end-of-a-partition) which it finds in only some runs, and is fixed.

The two patches of Go tests are for the first release. Five of the six tests of the store's patch are in the project under their names or a shorter one,
and `TestNoFlippedBitOpensDatabaseWithGap` stands for the damaged manifest. The other patch does not apply, and mostly asserts nothing.

In `record/import-hold-escalation` the site of 200,000 patients took 18.4 s from writing its version to the import's end, and 48 of 73 queries got no answer.
Release 26a3691 took 6.4 s, with 17 of 24. That is one run each, on a loaded machine.

## Replaced tests

Where a row names mutants, each new test fails with its mutant.

| change | finding | now |
|---|---|---|
| One failure detector in place of the witness tests | The cluster tests and the simulation caught 10 of 12 mutants. They missed an overload that counts as an outage, and an isolated entry that keeps a site offline. Only the simulation caught a relay that is never probed | `detector_test.go` has all three |
| The straggler rule | No test noticed a straggler whose relay has not responded | `TestSiteBehindASilentRelayIsNoStraggler` |
| An early 429 while a lease's holder is silent | The promise changed, and the manual says so. The replaced test had also required the whole limit at a round trip of 160 ms | `TestBurstGetsTheWholeLimitInTimeFromDistantHolders` |
| Four intact disks recover the store | The wait is still required of three disks, and of four if a client knows of a lost write. The earlier simulations keep their limits | unchanged |
| Seed 3 in place of 1 for `LeadingSetIsolatesOutcomes` | Seeds 1, 2 and 3 isolate 6.0%, 9.3% and 12.0% against a target of 7%, so the issue is real. The two tests that share the seed pass with each, and seed 3 is their hardest | unchanged |
| The bound's tightness on class-level data only | The full data gives the same figures, but no test asked by regimen, where up to 0.3% of the answers escalate needlessly | `TestBoundIsTightOnSyntheticSites` has both levels |
| Browser tests at class level | At regimen level, which is the default, most differ only in names and keys. One showed a bug: a reopened profile changed its matched findings | `TestRegimenListSendsNoNameAndSurvivesAReload`, `TestReopenedProfileKeepsItsMatchesAtEachLevel` |
| The entry tier in place of forwarders | No test had queries in flight while the tier starts or ends | `TestTierStartsAndEndsUnderLoad` |
| promisecheck lets a site near its limit replay an older version | The site was skipped for the whole run, also before it came near the limit | Only a packet with `unsent_bound`, near the limit at that time |
| promisecheck accepts a withheld bound at an unheard site | It was accepted at a heard site too | Only at a missing or refusing one |
| An outage's 99th percentile omits the saves that meet a store node's restart | That applied to every scenario, although all but the known one meet the limit without it | Only the known one omits them |
| The lifetime study stores summaries | The patients' points had to equal the spent budget within 1% instead of exactly | Exactly again |
| The rebuild log in chunks | The test now overflows a page with a real definition, and asserts that it did | unchanged |

**Wrong guess.** Giving `record/consultation-deadline` a clear leader made it pass in 0.15 s. That proved nothing, because a clear lead does not await the paused site.
