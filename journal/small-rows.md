# Small rows that lead over large ones

## Problem

A row of 5 courses could be suggested over rows of hundreds. No regime of the evaluation had the long tail of a regimen list, so nobody knew whether that was overconfident.

## Measurement

Each regime has 20 sites, 3 common therapies and 9 rare ones of about 7 courses, with 150, 600 or 2,000 cases and 3,000 trials.
A set is right if it has a therapy within 2 points of the best one with 5 courses, which is what the answer promises.
The table has the 600 cases. Its first two columns are about the suggestions whose largest member shows 5 patients, beside a ranked row of at least 20.

| true rates | % of queries, before → after | stated / right, before → after | wrong sets of any size, % | escalations, % |
|---|---|---|---|---|
| rare and common ones are drawn alike | 2.8 → 1.3 | 87 / 89 → 95 / 97 | 2.3 → 1.8 | 16.9 → 17.1 |
| the same, with confounders, one of them unrecorded | 1.1 → 0.3 | 86 / 85 → 95 / 100 | 2.9 → 2.4 | 24.8 → 24.8 |
| nearly equal | 0.4 → 0.0 | 81 / 31 → none | 1.1 → 0.7 | 84.8 → 85.3 |
| one common therapy is 5 points above all others | 0.3 → 0.0 | 81 / 0 → none | 1.3 → 0.9 | 93.0 → 93.3 |

The posterior is calibrated where its prior holds: a rare therapy is as likely to be good as a common one. In practice a therapy is common because it is good,
and there the tentative suggestions of small rows were mostly wrong. With one outstanding therapy among 500 cases, the change raises escalations from 3.6% to 4.8%.

## Options

| option | result |
|---|---|
| A therapy of under 20 courses needs 95% to lead without a candidate that has 20, and is never tentative there | Chosen. Below 95% the set grows, usually by the common therapy. Three tiny sites have no row of 20, and are unchanged |
| A prior mean that falls with the number of courses | Not built. It would bias the shown rates, and hide a rare targeted drug |
| No row under 10 courses | Not built. Three tiny sites could then find nothing |

In the last regime, 0.3% of the queries still suggest only rows of 10 or 15 patients, all wrongly. No method with this prior avoids that.

**A wrong first reading.** The first run showed 20% of wrong sets. It counted therapies with under 5 courses as the best, about which the answer says nothing.

## A lone row

On TCGA's courses, platinum was suggested for BRAF-mutant melanoma on 5 patients, because it had the only row. That exemption now ends where another therapy targets a matched finding.
Of 6,399 answers with figures on those courses, the changes of this entry and of [the second board trial](second-board-trial.md) together removed 25 of 834 suggestions.

## Tiny sites

An earlier run of 500 trials had 5.2% of wrong sets at 150 sites of 1 to 4 cases, with a standard error of 1 point. The final method has 2.9% in 3,000 trials of a new seed.
On the same trials and among the therapies with 5 courses, the rule for small rows lowered that regime's wrong sets from 2.2% to 1.8%, so most of the difference was the small sample.

## Method 5

Testers then found small rows that [displaced](bugs/bug-small-rows-displace-standard.md) or [vetoed](bugs/bug-small-row-vetoes-standard.md) a standard. [The manual](../docs/query-method.md#small-rows) has the rules that followed.
They also raised the escalations where many rare regimens stand beside a standard. These regimes have 20 sites, 3 common therapies and 9 of about 15 courses, in 500 or 1,000 trials.
x is a rare row's probability of being 2 points ahead of the best row with ten times its courses.

| option | escalations, if one standard is 10 points above all others | escalations; wrong sets, if rare and common ones are drawn alike |
|---|---|---|
| method 4 | 78 | 8.8; 2.4 |
| the rules of order and displacement alone | 85 | 14.8; 2.2 |
| rare rows count a tenth in Bonferroni's correction | 83 | 14.8; 2.2 |
| that, and a row with x < 0.2 never competes | 51 | 9.0; 5.2 |
| the same with x < 0.5 | 49 | 7.8; 13.2 |
| rows with x < 0.2 are left out only after an escalation, and the answer states 80% (chosen) | 57 | 10.5; 3.8 |
| the same with x < 0.35; with x < 0.5 | 51; 49 | 8.9; 5.1 and 8.1; 7.0 |

Two attempts broke the flag for missing sites. A completion understates the rate of a therapy that only those sites gave, and its wide interval had made up for that.
So such a therapy is exempt from the rules. Counting every row with a tenth of the courses as small, whatever its size, lowered the single suggestions among rows of hundreds from 97 to 80%, so it ends at 100 courses.

**Cost.** A rare therapy without a target in the profile needs a larger lead. With 12 of 15 in late lines against 10 of 40 in early ones, at 20 sites, it is missed in 62% of the queries, against 47% before.
