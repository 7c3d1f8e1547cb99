# Checks that had been eased

A review of the history, by a model, listed tests that were weakened after they had failed. This is what became of each.

| check | had become | now |
|---|---|---|
| Process tests that compare sites or packets | asked up to three times, or until no site was late | ask once |
| Availability in fault runs | exempted racing calls; promisecheck also exempted reads | covers all calls; the full schedule passed unchanged |
| The load's clients | shared one HTTP/2 pool | have their own connections, half with HTTP/1.1 |
| The history check | rebuilt 40 sites, and trusted the site's code for the omitted patients | rebuilds all, and checks the guard's distance from the case files |
| The load's traffic | passed through the product's normalizer | states the one rule that applies to it; a test compares 200,000 profiles with the normalizer |
| A collapsed window | could reach twice its minimum | stays at its minimum |
| A silent site that could give figures | could delay the escalation for 3 s | the gather's deadline and the save, no more and no less |

**Asking once.** The first tests assumed that a healthy site is always heard. The product does not promise that: it may omit a late site that cannot change the result.
It does promise that every query goes to every site. So a test now requires the omitted site's audit row for that very query, and compares its release id. With a build whose sites delay
a third of their replies by 350 ms, the tests pass and take that path. A refusal has no audit row, so the one test that expects a refusal requires the pause in the network's status too.
A switch that makes the entry await every site was rejected, because the tests would then not run the shipped closing rule.

**The omitted patients.** The guard's choice is not unique, so no independent program can predict it. The check takes it as a claim, and verifies that the remaining patients give the packet's counts and keep
the promised distance. That includes the versions from `Rebuild`. It does not show that no more patients are omitted than necessary; the report gives their share.

**The window.** At its least credit the window took two equal latencies for a constant delay, although its own full queue also gives equal ones. It then admitted a fifth query.
The collapsed credit now alternates between 4 and 3, so equal latencies come from different credits. While it is collapsed, an entry has an eighth less credit on average.

**The silent site.** The first release's test required an escalation within 0.5 s for a site that had been silent in the previous query. That test was wrong: the escalation is permanent,
and the site had not had its second to reply. The new test also lets that site reply to the third query after 900 ms, and requires the suggestion that the first release's rule would have lost.

## Further checks

A model read each of these changes, and ran the restored tests.

| check | had become | verdict |
|---|---|---|
| The 60 imports | 15 queries/s instead of 40, with half the budget | **Not restored.** With the original load and every answer recounted, two runs passed and one on busy cores failed: one packet of version 19 had 18 patients, and the case files gave 21. The checker was right: [the site states another version](bugs/bug-outdated-packet-states-another-version.md) |
| The property tests of the sections | 3 and 2 histories instead of 8 and 4 | **Restored.** The first takes 6 s instead of 3 |
| `TestQueriesThatKeepWaitingInTheirSocketsAreRefused` | began in a sustained overload | **Restored.** It enters that state on a real socket, and must take at least 5 s to do so. It passed 20 of 20 runs on one busy core, in 5.4 to 5.8 s |
| "A few queries" are no sustained overload | 2 refusals a second for 6 s, instead of 5 for 2 s | **Restored** beside the new case. At 5 a second for 6 s the coordinator says `sustained`, as documented, and a further case asserts that |
| The site's tests of the sections | ran without the ledger's timeout of 400 ms | Kept. That timeout is real time on a shared machine, and its expiry is correct behaviour. `optional_test.go` checks it to the nanosecond |
| Cluster packages below 4 cores | take turns | Kept. No assertion changed, and the deadlines assume free processors |
| `TestBriefPathFailureSavesNoEscalation` | delays the site by 300 ms to get its refusal | Nothing to restore. `TestReplyAfterABriefPathFailureCompletesTheAnswer` has the original timing, and requires a full answer |
| promisecheck: a falling version with `unsent_bound`; a withheld bound at a missing site; refusals from 75%; an unreached site's total as its bound | accepted | Kept. Each is designed behaviour, so the earlier check would reject a correct run. The first and the last are limited to exactly that case |
| promisecheck: `cases/holder` | allows 8 omitted patients, and skips changed sites | Kept. It began so, the guard has omitted 6 at a site with one import, and it has no promised maximum. The history check covers changed sites |
| The recorded runs' Python calls | go on after five attempts | Not restored, and not run again. [The record](fault-check-final.md) gives the failures under both rules |

## Tests of fc7bf43e that are gone

A model that wrote none of these changes compared each test with its successor. It read them, and ran only the restored one.

| test | successor | verdict |
|---|---|---|
| `RetryAfterCanBeADate` | `RetryAfterCanBeADateOfTheServersClock` | **Weaker, and hid a regression:** a date in a response without a `Date` header was ignored. The test and the fallback to the local clock are restored |
| `KnownIssueAuditOmitsTheEndOfAnAllowance` | `AuditStatesTheEndOfAnAllowance` | same input, asserts the fix |
| `KnownIssueContraindicationNamesNoTherapy` | `ContraindicationNamesItsTherapy` | the same |
| `KnownIssueEscalationOmitsAStandardTherapy` | `EscalationNamesAStandardOfALaterLine` | the same |
| `KnownIssueGuessedResultColumnOmitsAFinding` | a case of `OrdinaryListIsReadOrItsDoubtIsNamed` | the same |
| `KnownIssueOrdinaryStatementsAreRefused` | `RecurrenceAndRiskGroupAreQualifiers` | the same |
| `KnownIssueRowsOfFivePatientsLeadWithTheHighestProbability` | a case of `SmallRowsNeitherDisplaceNorVetoALargeOne` | the same |
| `KnownIssueSitesWithoutADimensionAreUndercounted` | `CountOfSitesWithoutADimensionIsALowerBound` | the same; the text says "At least", and the count is still 18 |
| `KnownIssueSlowCoordinatorsFailQueries` | `SlowCoordinatorsFailNoQuery` | same seed, load and timing, asserts the fix |
| `KnownIssueTextAdvisesARetryBesideAPendingFollowUp` | `TextAdvisesNoRetryBesideAPendingFollowUp` | same input, asserts the fix |
| `KnownIssueStarvedRegionCountsAsDown` | `FaultModelStarvedRegionCountsAsDown` | same scenario, but **not fixed:** it became a limit, and the test asserts the escalation |
| `RaisingTheVersionStartsTheTierWithoutAGap` | `ConfiguringEntriesStartsTheTierWithoutAGap` | same assertions; the trigger went with network version 3 |
| `TierStartsAtTheRegionsOfTheStoreFromVersion4` | `TierStartsAtTheRegionsOfTheStore` | same ranking; the rest concerned forwarders |
| `EntryOfTheEarlierReleaseReachesEveryRelayThroughForwarders`, `ForwardersEndWithNetworkVersion3`, `ForwardersAreThoseOfTheEarlierRelease`, `ShortMessageOfAChannelClosesTheConnection`, `UnsupportedConnectionsOfTheEarlierReleaseAreRefused` | none | their code was deleted with the forwarders |

Two more were renamed by this reader, and so are not checked here: `ChangedSubjectStartsANewProfileLimit` is now the test of [its fix](bugs/bug-changed-subject-restarts-limit.md),
and `ServiceOfTheFirstReleaseCanReadItsPacketsAsAnAuditor` is `KnownIssueFirstReleaseServiceReadsOwnPackets`.

## Limits that the fault model has gained since fc7bf43e

| limit | failed attempt or proof |
|---|---|
| A resumed site spends a block twice | [three prototypes](bugs/bug-site-open-issues.md) |
| A resumed store node whose connection survives | [two attempts](store-confirmed-recovery.md#memory-snapshots-two-more-attempts) |
| A resumed coordinator spends a lease twice | [a proof](memory-snapshots.md#a-coordinator), by this reader |
| Every disk goes back; a cut-off client or `--recover-without` confirms old disks | [a proof](store-confirmed-recovery.md) |
| The store and a site's disk go back | [a partial fix, and a proof for the rest](bugs/bug-image-with-equal-revision.md) |
| A pause without the store loses every copy | [a proof and five options](pause-copies.md) |
| An offline site has only its coarse bound | [a measured attempt](bugs/bug-site-open-issues.md); the added words describe [a fix](bugs/bug-offline-site-hides-dropped-rows.md) |
| A lost evidence version, and an import that merges one of its ids | [an attempt for the lost history](bugs/bug-backup-before-import.md); **none for the merge itself.** [Three designs](guard-by-person.md#options) that read no earlier version were rejected by estimates, and not built |
| Total silence: a site or region without processor time | [a proof](failure-detector.md#total-silence) |
| Total silence: an uplink that one round fills | [a proof](failure-detector.md#total-silence) if nothing arrives. The rest has an attempt there, and is now a known issue |
| Total silence: a region without a store majority | [fixed](bugs/bug-region-heard-by-a-minority-counts-as-down.md) if the entry reaches a store node that hears it, and [a proof](failure-detector.md#total-silence) for the witnesses otherwise |
| An import without recorded texts | [a partial fix, and a proof for the rest](bugs/bug-earlier-import-hides-dropped-rows.md#what-no-site-can-detect) |
| Two copies of an export, imported under different releases | [a measured attempt and a proof](duplicate-sites.md#copies-under-different-releases) |

## The check of refusals for budget

promisecheck's `budget/refusal` required a site to spend its reserve whenever the heard packets were small, and reported four refusals during an outage. It now requires that only if the profile is rare with the unheard sites' bounds too, and the coverage is within reach.
A second model read the change against [the manual](../docs/withheld-packets.md#a-site-near-its-limit), by which no estimate opens a reserve. The earlier check demanded what the manual forbids.
