# Leaders of one stage or line

## Problem

A therapy with a large lead in the only stage in which it was given [was suggested for all patients](bugs/bug-lead-in-one-stage-suggested-for-all.md).
[The reach](confined-therapies.md) only widened its interval, and no regime judged an answer for the patient's own line. In the new ones that do, 30 to 57% of the queries got a wrong set, except for 6% with two disjoint lines.

Figures are percent of 200 queries of seed 1 on the default generator, so they vary by about 3 points. [The specification](../tools/answer_verifier/method-5.md#the-final-leading-set) has the final form.

## What the packets cannot say

A therapy that is given only in a stratum with 61% of the patients has the same counts and overlap as one that is split 9 to 1 between two equal strata. The second is Simpson's paradox, which the method must answer.
Courses of unknown stage also cost overlap, exactly as a confinement does if there are two therapies. So no rule on these packets is exact.

A mark of the strata without a course would be exact at large sites. It changes the stored tallies of every evidence version, the attested digest and the wire format, would need a privacy study,
and is lost with one course of crossover. It was not built.

## What to do with such a leader

Cells are escalations / one therapy. The first two rows have 150 queries and the first estimate below.

| rule | all recorded confounders, 400 sites | the same with confined therapies |
|---|---|---|
| none | 0 / 57 | 0 / 35 |
| escalate below a reach of 0.62 | 13 / 54 | 11 / 35 |
| select again without it until a general therapy joins; all estimates, limit 0.7 | 2 / 37 | 8 / 20 |
| **the same, but only until the members reach nearly all patients together** | 0 / 37 | 0 / 20 |

Naming the general member first took the wrong first therapies under all recorded confounders from 10 to 24%, and hardly lowered them with two equal lines. It now comes first only below a reach of a half.

## Finding it

I expected the existing reach to suffice. It hardly ever fell below a half with disjoint lines, because it takes the unevenness of the other therapies for chance. Cells are wrong sets, at a limit of 0.6; each row adds to the one before.

| estimate | two equal lines | three disjoint lines | three lines, 400 sites | one rival |
|---|---|---|---|---|
| no rule | 41 | 30 | 57 | 54 |
| the blocks' reach, and that of the [patterns](shared-strata.md) | 30 | 2 to 4 | 16 | 4 |
| the least loss of overlap among the therapies as the common one | 26 | 2 | 16 | 4 |
| the intercept of a therapy's loss against its share at each site | 24 | 2 | 10 | 4 |
| allowances of 1 standard deviation instead of 2 | 10 | 2 | 0 | 4 |
| the same without that intercept | 22 | 2 | 9 | 4 |

Allowances of 0.3 gave 2% in the first column, but raised the escalations with 30 sites and 500 cases from 22 to 29%. The intercept has 0.5, and the loss 1.
The blocks' reach is ignored where the intercept shows unknown stages. That took the escalations of two therapies with 40% unknown lines from 35 back to 22%, and the wrong sets with one rival from 4 to 8%.
The patterns add little here, but are the only estimate for disjoint lines at sites that prescribe alike.

## Unequal sites and isolated therapies

The regimes above give all sites the same mix of lines. If a site that gives a therapy more often also has more patients in its line, the intercept is positive without any unknown stage.
Cells are the percent of 100 cohorts of 12 / 40 sites that suggest the leader alone. Each arm's size varies by up to 40% among the sites, and there are two therapies.

| the blocks' reach counts | wrong: a line with 26% | with 40% | with 50% | right: 40% unknown lines, leader in 15% of the courses | in 30% |
|---|---|---|---|---|---|
| only without an intercept | 89 / 84 | 81 / 99 | 97 / 100 | 59 / 75 | 77 / 52 |
| also below a third | 63 / 24 | 81 / 99 | 97 / 100 | 59 / 75 | 77 / 52 |
| and with a slope of 2 deviations | 50 / 11 | 63 / 31 | 85 / 78 | 57 / 74 | 76 / 51 |
| **and with one of 1** | 19 / 3 | 29 / 4 | 67 / 44 | 53 / 65 | 74 / 46 |
| and with any positive slope | 2 / 0 | 5 / 1 | 31 / 14 | 29 / 37 | 69 / 29 |
| always | 0 / 0 | 1 / 0 | 8 / 0 | 0 / 0 | 64 / 11 |

A leader with a quarter of the courses of a line with 40% stays at 92 / 67 under every row: its loss at one site is less than that of chance.

If the first line has a single therapy, all second-line therapies lose the same overlap, which counted as common. A therapy that keeps hardly any overlap while others do is now **isolated**,
and its share of the courses limits the others' reach. That took such leaders from 67 to 98% to 0. It is not applied if the isolated therapy has failed, or every second-line question without a line would escalate.

## The limit

With allowances of 2, a limit of 0.75 took the wrong sets of a line with 60% of the patients from 35 to 6%, and 0.6 leaves 30%.
But 0.75 took the single suggestions under confounding by line from 70 to 40%, and lies above the reach of Simpson's paradox at 8 to 2, which is 0.74. So that case stayed open until [a test for a single stratum](single-stratum-therapies.md).

## Cost

[The evaluation](../docs/evaluation.md) has the final figures. Of 4,000 queries of the synthetic traffic at 100 sites, 3,615 lack a stage or a line; 2 sets name a bound therapy, and none escalates for one.
TCGA gets as many suggestions as before: 8.6%, and 4.1% when permuted. Each block adds eight sums for each therapy, and a bound leader repeats the selection.
