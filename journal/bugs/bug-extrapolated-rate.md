# Case mix showed 90% for a therapy that was observed at 35%

**Found by** the `answer` tester, a model. A fluoropyrimidine was given only in colon cancer, where the BRAF inhibitor fails. The answer for all
BRAF V600E tumors carried that advantage into melanoma, and gave it a `clear` lead at 90%.

**Cause.** The adjustment keeps a therapy's odds ratio in all matching patients, and takes a comparator's poor results for a poor prognosis. Nothing
allowed for strata in which the therapy has no course.

**Fix.** A packet has no strata, and adding them would change what sites disclose. But a therapy's overlap falls as its courses concentrate, which gives its
*support*: the share of the patients that are like those who received it. In method version 3 the support limits the change of a rate's odds, widens the interval,
sets `case_mix` and raises the lead that `clear` needs. The example now shows about 35%, with a wide interval and `case_mix`, and escalates.

What failed on the way:

- Taking the best-compared therapy as evenly spread missed two therapies that are confined to the same stratum. The others' support as one group now bounds each.
- Without a tolerance for chance, evenly spread therapies had a median support of 0.76, and 18% of synthetic answers had `case_mix`.
- A limit that falls with the square of a low support raised the wrong leaders under all recorded confounders from 4.1% to 5.05%. The kept limit falls
  only once the adjustment exceeds twice its value, which gives 4.25% on the same 4,000 trials. The held-out generator took part in these choices.
- The `answers` tester, a model, then showed that the limit suggests a therapy that is worse in every stratum if real confounding is strong. Such packets look like the example's.
  So nothing is suggested if the limit reverses an order by over a standard deviation and 4 points (`TestLimitedAdjustmentSuggestsNoTherapyThatIsWorseInEveryStratum`).

**Still open.** With confined therapies, [intervals are too narrow](bug-narrow-intervals.md) and [many leaders are wrong](bug-wrong-leaders.md).

**Cost.** Under all recorded confounders, `clear` fell from about 45% to 26% of the answers. With one confounder it fell by about 2 points.

**Tests.** `TestRateIsNotCarriedToPatientsWithoutTheTherapy`, and `TestClearIsRightWithConfinedTherapies` on a new regime of `evaluate`, where `clear` was right in 92% before.
