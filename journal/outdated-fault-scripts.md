# Fault scripts and tests that ordered changes outdated

**Problem.** A script that fails on its precondition checks nothing, and can hide the return of its fault. So can a test that a redesign replaced.
A model that wrote none of the changes reviewed both kinds.

## Scripts

On commit ee5ec34c, 175 of the 182 scripts for earlier faults passed in one run. So did the 20 cluster scripts, the 8 deployment scripts, and every clinical, input, report and CDS Hooks case.
The other seven are outdated. Each outdated script was run again with only the adaptation below.

| script | why it fails | adaptation | result | the project's test |
|---|---|---|---|---|
| `imports/dashed-short-year-is-refused-despite-order` | An export without deaths withholds `alive_12m`, also in the control | `deaths_complete = true` | passes | `TestPositionOfAShortYearIsNotGuessed`, with the same dates |
| `imports/regimen-therapy-misses-one-row-per-drug` | the same | the same | passes | `TestOneRowPerDrugCountsForARegimenTherapy`, with the same rows |
| `record/consultation-deadline` | Method 4 suggests nothing for 9 against 8 responders of 20 | any status is accepted | passes | `TestBroadenedConsultationMeetsTheDeadlineDespiteASlowSite` (new) |
| `record/unflagged-small-site` | With all sites, method 4 has no leader | that is accepted | passes: the late sites are awaited, and the answer without them is flagged | `TestSmallSitesThatOutweighTheirPatientsAreFlaggedAndAwaited` (new; the earlier test runs method 3) |
| `store/restore-reverts-definition` | Without the retired therapy, no other one is suggested | unranked rows are read too | passes | `TestRestoreKeepsTheDefinition` |
| `stress/import-saves-escalations` | The control's profile has no clear benefit. The query also restarts the guard, after which the import needs about 70 s of the script's 60 | any answer with all sites is accepted, and the import may take 400 s | passes, but its query now precedes the hold, which only the next script meets | `TestHoldDelaysFirstReleasesUntilTheImportEnds` and `TestSiteThatDefersEveryRequestNeverTimesOut` |
| `record/import-hold-escalation` | Its added rows lack the new `ecog` column of the synthetic cases | a 14th field | passes | the same two |

A second model, which wrote neither the changes nor those tests, put each script's fault back into the product. The listed test failed with each of the ten mutants:

| scripts | mutants |
|---|---|
| dashed short year | the form is refused before the order applies; the declared order is ignored |
| one row per drug | the course keeps only its first row's drugs |
| consultation deadline | the consultation has 7 s; each of its queries has its own 3 s |
| unflagged small site | missing sites with under 3% of the patients are ignored; a likely change is not awaited |
| restore | `token resume` leaves the store's definition |
| both import holds | the site sends no deferral; the relay ignores it |

`store/slow-link-refill-livelock` is not outdated, but a busy machine saves too few answers in its 140 s of preparation. It passes unchanged if it has 16 idle cores for that time.

`stress/restart-during-import-saves-escalations` is not outdated either. It allows 60 s for a dry run of 200,000 patients on one core, which took 63 CPU-seconds. It passes unchanged since a dry run skips the guard.

`clients/consultation-misses-deadline` failed once, on commit fb7063f8 and a saturated machine: 4 of 40 consultations took up to 4.79 s. In 24 repeats with that binary none took over 2.64 s.
Every wait of a consultation is under one deadline, which suggests a stall of the process, but the cause was not established.

`network/calls-fail-after-heal` passed in one review and failed in the next. That was a [regression](early-refusal.md#the-end-of-a-partition) which it finds in only some runs, and is fixed.

In `record/import-hold-escalation` the site of 200,000 patients took 18.4 s from writing its version to the import's end, and 48 of 73 queries got no answer.
Release 26a3691 took 6.4 s, with 17 of 24. That is one run each, on a loaded machine.

The same commit passed the other checks of a release:

| check | result |
|---|---|
| A network of 26a3691 with 23 nodes upgrades by the manual at 25 queries/s, with one rollback | All 1,900 calls were answered within 0.18 s, and 2,764 answers read identically. Packets, withdrawals and tokens were unchanged. Budgets were too until `raise-version`, after which the new sections cost points |
| The demo from a fresh clone, from the release archive, and installed from a clone of a local git URL | Each ran on 2 cores |
| 407 respellings of 8 sample files, for seven readers | None was misread. A board list is refused if its line is written `1E+00` |

## The first release's patches

Two patches of Go tests for commit 4eecf71 no longer apply. Four of the six tests of the store's patch are in the project under their names.
The other patch only logs, so its counterparts assert what it printed. Two of its tests were experiments on latency and on `testing/synctest`, with no fault to show.

| scenario | the project's test |
|---|---|
| a backup of a corrupt filter block | `TestBackupRefusesCorruptFile` |
| a flipped bit in the manifest | `TestDamagedFilesLoseNoValue`, with the same bit, and `TestNoFlippedBitOpensDatabaseWithGap` |
| a relay replies for sites that it was not asked about | `TestRelayCannotReplyForASiteOutsideItsPlan` |
| a registration of an unknown format | `TestUnreadableRegistrationCostsNothingWhileItsSiteResponds` |
| a catalog of an unknown format, or with an oversized bound | `TestFaultyCatalogCostsNothingWhileItsSiteResponds`; these had no test, and passed at once |
| a site fills the store | `TestSiteReachesOnlyItsOwnRegisters`, `TestSiteUploadsOnlyIntoItsUnregisteredSlot` |
| a constant delay at the sites refuses queries or reads | `TestConstantDelayAtEverySiteCausesNoRefusalAndSlowsNoRead` |
| a message has one more field | `TestMessagesSkipUnknownFieldsAndRefuseTruncation` |
| a vector is out of range | `TestOverflowingCountersDisableNothing` |
| a coordinator writes any key | `TestWritesAreAuthorizedByKeyAndRole` |
| the requester limit costs round trips | `TestSignedInRequesterNeverWaitsForTheStore` |
| unanswered calls retain values | `TestUnansweredCallRetainsNoValue` |

## The third release's tests

Commit 26a3691 has 1,691 test functions, and 154 of their names are gone. Each was traced to the commit that removed it.
Where a reader was replaced, the removed inputs were run through the new one: 328 board lists, 96 regimen texts, 46 specimens, and the adjuvant texts and form entries.
None gave a wrong value in silence. Most of the ambiguous ones now need a column's role or a review entry, and so do about ten ordinary lists.

| removed tests | count | outcome |
|---|---|---|
| Board lists and the form: `web/table_test.go`, `web/findings_test.go`, `boardlist`, `query_file_test.go` | 46 | [Column roles](column-roles.md) replaced the heuristics, and no typed text is sent, so the word lists and the division of rows are gone. `ambiguous_lists.txt` keeps 157 refused lists. `TestEveryCellIsUsedOrNamed` became `TestOtherRowsAndSheetsAreNamed` and `TestMergedCellsApplyToTheirRange`. **Restored:** cells without a heading, error values, confirmations, a trailing or reopened gene |
| Network version 2, the spellings of a requester, and the emulation of old parsers | 20 | The [code is deleted](minimum-network-version.md); `migration_test.go` covers the merge. **Restored:** the repeat of a record whose profile an earlier release arranged otherwise, and two limits of identities that still hold: a changed subject, and a service of the first release |
| Import heuristics for remarks, specimens, settings and deaths | 17 | [Review items](review-file.md) replaced them. **Restored:** their inputs, as `unparsed_regimens.txt`, further specimens and `TestAdjuvantReasonInOtherWordsCountsNoCourse` |
| Inferred successors of a patient id | 13 | The [hospital declares them](declared-patient-identity.md): `TestImportStopsUntilAVanishedIDIsDeclared`. **Restored:** the length from which a record is distinctive |
| Forwarders and the second connection | 14 | The code is deleted. The [entry tier](entry-tier.md) has the same tests, except those of channels, which it lacks |
| Witnesses | 3 | `detector_test.go`, see below |
| Known issues that became limits of the fault model | 10 | The same scenarios as `TestFaultModel…` |
| Other known issues | 18 | Fourteen are fixed, each with a test of the right behavior. `SmallNetworksIsolateOutcomes` is still open as `LeadingSetIsolatesOutcomes`. `DefiniteTextIsRefused` became a rule of the grammar. `NeedlessEscalationsInSmallNetworks` was not fixed: its 0.1% became targets of 0.4% and 0.2% by network size. `EarlierReleaseRefusesACorrectedProfile` concerned the second release |
| `TestConfoundingStudyMeetsItsTargetsRepeatably` | 1 | Split: `TestAdjustmentCorrectsRecordedConfounders` has the targets at the same 100 trials, and `TestConfoundingStudyChecksEveryTargetRepeatably` the repetition. With an unrecorded confounder, the test is now the comparison with method 3 |
| Renamed with their subject | 12 | Such as `TestSwitchSelectsThePairedCatalog`. `TestMethod2RecordsNoBoundOfADuplicate` has no subject, because no entry gathers by method 2 |

## Duplicate and dead code

A search for runs of six equal or equally shaped lines gave 534 pairs. Without tests, imports and struct declarations, 32 remain: the constants of frozen methods, flag declarations and short lock-and-call sequences.
Only the client's warning codes are a copy, and a test now ties them to the method's. Five equal reads of the network file became one function.
`deadcode` and `unused` found one method that only a test called. The rest of their reports are the WebAssembly entry points, test doubles, map keys and the sums that keep a prefetch from being optimized away.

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

## A control that expects a leader of one line

`coverage/outdated-packet-hides-later-courses` expects the taxane alone, for a profile without a line, although only second-line patients had it. Method 5 now [suggests it beside the best therapy of the first line](confined-therapies.md), so the script's control fails.
A copy whose control asks only that the set has the taxane keeps the script's own check. It finds 0 of 6 wrong answers now, and 6 of 6 with fc7bf43e.

A second model, which wrote neither the change nor that copy, reviewed both. **The script's control is wrong, and its check is not.** No patient of the script had the taxane in the first line,
so the data cannot show that it is better there, and the specification requires the pair. The control only has to establish that complete evidence suggests the taxane.

The copy's check is unchanged, but its control would also accept a set with the fluoropyrimidine. The replacement therefore accepts only the taxane alone or with platinum.
A further variant keeps the original control and moves the later courses to the first line, which removes the confinement. It shows that the pass does not come from the larger set.

| script | fc7bf43e | method 5 |
|---|---|---|
| the original | fails, 6 of 6 wrong | stops at its control |
| the author's copy | fails, 6 of 6 | passes, 0 of 6 |
| **the replacement** | fails, 6 of 6 | passes, 0 of 6 |
| the original control, with the later courses in the first line | fails, 6 of 6 | passes, 0 of 6; the taxane is suggested alone |

Each ran once. Under method 5 the entry asks again, and the packets have 1,860 of the 1,980 courses, against 1,320 with fc7bf43e.

## Two further scripts that method 5 and the store's recovery rule fail

| script | why it fails | verdict |
|---|---|---|
| `notation/misread-notation` | None of its 170 cases is misread. One of 49 controls expects the class `egfr_inhibitor` to lead, with a warning, beside EGFR C797S | The control is outdated. The class's courses can be of osimertinib, and method 5 [suggests no class on a drug that the patient cannot have](bugs/bug-class-suggested-on-barred-regimen.md). The script's own cases accept that result for C797X. No second reader has checked this |
| `recovery/store-init-refused-with-four-nodes` | `store init` succeeds, but in some runs the store then waits for the listed node that never started | A [known issue](bugs/bug-restored-store-waits-for-unstarted-node.md), and a cost of not discarding a later member's answers. The script is right |
