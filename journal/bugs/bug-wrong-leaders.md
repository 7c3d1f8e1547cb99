# A lead that case mix could explain was suggested

**Found by** `oncopool evaluate`. With all recorded confounders, 4.2 to 5.1% of the leaders were wrong, against a target of 5%. With noise at every site, 36% were.

**Cause.** A suggestion had to stand out from the alternatives together. Its lead over the second could be far below the uncertainty of the case-mix correction.

**Fix.** In method version 3 a lead over each ranked rival, plus 2 points, must reach half of the standard deviation that case mix adds. Otherwise the answer shows the rates and escalates with `case_mix`.
A profile of one stratum is unaffected. Right and wrong leaders in percent of the queries, on a tuning seed of the held-out generator:

| no suggestion if | all recorded | the same at 30 sites | with noise | confined, all recorded |
|---|---|---|---|---|
| (before) | 96 / 4.1 | 80 / 20.0 | 65 / 34.6 | 72 / 20.6 |
| the correction reverses the order, and the lead is under 1 deviation | 86 / 2.4 | 66 / 13.0 | 65 / 34.6 | 66 / 17.0 |
| the lead is under a quarter of the correction | 81 / 1.1 | 71 / 13.1 | 65 / 34.6 | 65 / 16.1 |
| it is under 0.5 deviations from case mix (kept) | 91 / 2.6 | 77 / 18.2 | 47 / 17.2 | 63 / 14.9 |
| under 1 such deviation | 80 / 1.1 | 68 / 12.2 | 23 / 4.8 | 46 / 7.4 |
| under 1 deviation of all errors | 83 / 1.2 | 58 / 6.8 | 22 / 4.6 | 48 / 7.5 |

The [wider uncertainty from extrapolation](bug-narrow-intervals.md) came afterwards and adds to the effect. On a new seed with all recorded confounders, wrong leaders fell from 4.75 to 2.65% and right ones from 95.1 to 86.7%.
Suggestions fell from 1,112 to 1,106 of 1,500 queries on 100 synthetic sites, and from 26 to 25 of 66 on the sites of The Cancer Genome Atlas.

**Still open.** No rule brings small networks to 5%. Their errors are mostly sampling errors between nearly equal therapies: without any confounder, 25% of the leaders of 500 cases are wrong.
The strictest rule above gives up a quarter of the right suggestions at 30 sites and still misses. In over half of the wrong answers there, the best therapy is shown as tied with the leader.

**Tests.** `TestLeadWithinTheUncertaintyOfCaseMixIsNoSuggestion`, `TestAdjustmentCorrectsRecordedConfounders` and `TestKnownIssueWrongLeaders`.

**Closed** by [method version 4](../posterior.md). The known-issue test became `TestWrongSetsAreRareWithLittleEvidenceAndConfinedTherapies`.
