# The 95% intervals covered only 83% where few sites differ much

**Found by** `oncopool evaluate`, in the regime of 6 sites whose log odds have a standard deviation of 1.

**Cause.** A few sites cannot move τ² far from its prior, and the interval took τ² as known.

**Fix.** Method version 3 scales the sampling variance by the observed dispersion, Cochran's Q over all therapies per degree of freedom, and by more where a therapy has few sites.
Coverage in that regime, and in one of 10 confounded sites whose limit is 98%, on tuning seeds of the held-out generator:

| variance | 6 sites | 10 sites |
|---|---|---|
| before | 80.2% | 96.8% |
| Hartung-Knapp for each therapy, with a t quantile | 86.4% | 97.0% |
| a sandwich estimate with a t quantile | 88.5% | 97.3% |
| the common dispersion, times a t quantile | 92.5% | 98.0% |
| the common dispersion, with a correction that grows with its excess (kept) | 93.7% | 97.1% |

The correction's constant was fitted there, and is larger than a t quantile because the sites' sizes are unequal. [Evaluation](../../docs/evaluation.md) has a new seed.
The cost is wider intervals and more ties in such networks. No leader changes.

**Still open.** A therapy that was never given in a cancer type can have any effect there, and its packets look like those of ordinary confounding. The uncertainty from extrapolation
now starts at a support of 0.7 instead of 0.5, which raises the two confined regimes from 76 and 83% to 80 and 87%. A term that reaches 91 and 95% makes the regime
with all recorded confounders cover 99.6%, above its limit of 98%. Telling them apart needs each therapy's counts by cancer type, which packets must not hold.

The test of few sites runs 4,000 trials, where its known-issue form ran 200. Those 200 still give 89.75% against the limit of 93%.
A second model took that for sampling error, since seeds 1 to 6 give 93.4 to 94.0% with 4,000.

**Tests.** `TestIntervalFollowsTheDispersionOfFewSites`, `TestIntervalsCoverWhereFewSitesDifferMuch` and `TestKnownIssueNarrowIntervals`.

**Closed** by [method version 4](../posterior.md). The known-issue test became `TestIntervalsCoverAndClearIsRightWithConfinedTherapies`.
