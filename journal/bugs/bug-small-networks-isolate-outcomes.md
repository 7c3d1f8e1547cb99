# Open: answers of small networks isolate too many outcomes

**Found by** the privacy study of `oncopool evaluate`, which had stopped applying its targets below 400 sites. It applies them at every size again.

**Cause.** A rate's offset is half of its sampling error. In a row of few courses that is about the effect of one outcome.

**Tried.** Larger offsets, on 60 sites with up to 2,500 cases and 150 outcomes of the worst endpoint (`--studies privacy --sites 60 --max-cases 2500 --trials 150 --seed 1`):

| offset, in sampling errors; at most, in courses | across an outage (target 7%) | over a year (target 25%) |
|---|---|---|
| 0.5; 5 (kept) | 16.7% | 35.3% |
| 0.75; 8 | 10.7% | 22.7% |
| 1; 10 | 8.0% | 20.7% |
| 1.25; 5 | 4.0% | 16.7% |

The last one meets both targets and keeps the intervals calibrated, but it spoils the answers for rare variants. With three small sites, the shown rates that are over 25 points from the truth
rose from 10% to 20%. A therapy with 75% was shown as tied with one with 20% in 43% of the answers that rank both, instead of 16%. It was not adopted.

The same offset only from 30 effective courses, with the prior's, gave 13.3% and 26.0%. From 15 it gave 4.7% and 16.7%, and the evaluation's tests passed, also the known issue's, whose 50 trials still miss a target.
The spread of a shown rate of 150 courses rose from 2 to 3.6 points. A repeat with the threshold on the therapy's own effective courses did not confirm it. With the same command:

| offset of 1.25 from | seed 1: outage; year | seed 7302: outage; year |
|---|---|---|
| never (kept) | 16.7%; 36.0% | not run |
| 15 effective courses | 11.3%; 22.7% | 8.7%; 24.7% |
| 8, which is 15 with the prior's | 7.3%; 20.0% | 6.0%; 18.0% |

From 15 it misses the outage target on both seeds, and from 8 on one. A row needs 5 effective courses, so the latter is nearly the offset for every row, which spoils rare variants. Neither was adopted.

**Test.** `TestKnownIssueSmallNetworksIsolateOutcomes`.
