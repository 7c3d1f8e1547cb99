# Repairs of a trial's misleading answers

## Problem

[A trial](newcomer-trial.md) left four misleading answers and one misleading note open, and a review found that Recent could contradict the consultation that it lists. All clinical judgements here are model-labelled.

## Changes

| finding | change | not built |
|---|---|---|
| A row of 5 patients was named first in a set | An alternative with 20 courses moves to the front, and the headline gives the size of the smallest member. The members, the status and the probability are unchanged | Removing the row: it has the highest rate, so the set would lose its probability, and a rare effective drug would be hidden. Reordering only the display: the flag of missing sites would then judge another leader than the reader sees |
| The warning about an unranked standard held only by regimen, and only for a matched variant | It also holds by class, and after broadening has matched the variant's class | An escalation: chemotherapy is a standard too after enfortumab vedotin |
| A resistance warning read as if it held for the standard combination | It names the therapies in which a partner of the rule targets that finding | Listing the rule's `partners`: a KRAS inhibitor does not overcome BRAF V600E |
| A broader answer advised the exact query | The consultation replaces that sentence in its view | Changing the saved answer, which is the same for someone who asks that profile directly |
| `only_ecog` dropped NRAS, and then escalated for BRAF | Broadening continues, since a later step matches the finding again | A table of mutually exclusive drivers: the counted patients would still be mostly those with the other driver |
| Recent listed the answer by regimen where the consultation shows the classes | It applies the consultation's choice, at one further read for each entry by regimen | |
| The note called the offset small | Method 4 says that it can exceed 10 points | |

**One repair first made an answer worse.** With broadening continued, the melanoma patient with ECOG 3 was suggested nivolumab with ipilimumab, on the results of patients of any ECOG.
The rule that bars gastrointestinal triplets for an unmatched ECOG 2+ now has a counterpart for that combination, and the suggestion is nivolumab or pembrolizumab.
Other intensive regimens have no such rule.

## Measurements

The trial's 25 questions were asked again at both levels, before that rule and with the same records. Five questions changed: the four above, and another with BRAF V600E in its warning.
The warning about an unranked standard appears for one of them, and for none of the 30 in `docs/examples/board.csv`.

`oncopool evaluate --seed 90417 --trials 500 --queries 10000`, before and after the new order:

| figure, % | before | after |
|---|---|---|
| wrong first therapy: 150 sites of 1 to 4 cases | 22.4 | 25.0 |
| the same: one outstanding therapy, 30 sites, 500 cases | 0.0 | 0.8 |
| the same: similar therapies, 30 sites, 500 cases | 3.6 | 3.8 |
| the same: no confounder, 30 sites, 500 cases | 19.4 | 19.0 |
| the same: recorded confounders, 30 sites, 500 cases | 23.6 | 23.2 |
| answers with the flag of missing sites | 6.43 | 6.34 |
| answers that differ without the flag | 0 | 0 |

No other regime's first therapy changed, and no share of wrong sets or of escalations did. Both runs miss one of 37 targets: 5.2% of sets are wrong at 150 tiny sites, against 5%, with a standard error of 1 point.

The order has a cost where every row is small. It was kept, because a set is suggested in no certain order, and in real records a row of 5 is often a drug that was chosen for an unrecorded reason, which the generator does not model.
