# A stricter requirement for a leader

With all recorded confounders, 6.4% of held-out queries have a wrong leader, against a target of 5% ([method-version-2.md](method-version-2.md)).
Intervals cover 95% there, so the cause is variance and not bias: a therapy that is a few points worse comes first by chance.

Each design ran with `oncopool evaluate --tuning --trials 1000`. The held-out generator was not used. Figures are percent of queries.

| design | all recorded: wrong | right | no confounder: wrong | right | 3 small sites: right |
|---|---|---|---|---|---|
| current | 8.0 | 92.0 | 1.8 | 98.2 | 59.4 |
| `benefitZ` 1.5 | 8.0 | 92.0 | 1.8 | 98.2 | 39.2, a missed target |
| `minDifference` 0.08 | 8.0 | 91.9 | not recorded | not recorded | 59.4 |
| ahead of each ranked rival by 0.1 deviations | 7.3 | 89.2 | 1.6 | 96.8 | 59.4 |
| by 0.25 | 5.5 | 85.6 | 1.4 | 93.7 | 59.4 |
| by 0.35 | 4.9 | 83.6 | 1.0 | 91.5 | target met |
| by 0.5 | 3.9 | 78.8 | 0.5 | 88.9 | 59.4 |

The first two compare the leader with the average of the others, which a wrong leader also exceeds. The rest add one condition
to `hasBenefit`: `isAhead(compareTherapies(therapy, rival), z, 0, margin)` for each ranked rival.

From 0.35 deviations that reaches the target, but loses two others. In the closing study (`--queries 20000`), unflagged changes of the leader or status
rose from 0 to 0.017% (target 0.01), and in the worst other scenario from 0.043 to 0.085% (target 0.05). These are few events. Needless escalations
missed their target in that short run under both methods (0.495 and 0.375%). The closing study was not run at 0.5.

It also withholds 2.7 right suggestions for each wrong one, and 8 without confounding. Two equally good therapies far ahead of the rest
would get "no clear benefit" in place of a tie. The method is unchanged, and the target remains missed.
