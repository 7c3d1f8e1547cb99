# One site counted for far more than 50 effective courses

**Found by** the `answer` tester, a model. One site with 400 of the leader's 411 courses counted for 168, and alone gave a `clear` lead.

**Cause.** A site's weight approaches 1/(q(1 − q)τ²). That is 50 only at a rate near 0.3 and the prior τ², which can fall ninefold.

**Fix.** Method version 3 removes each site's surplus over 50 from the pooled counts, and applies the same limit to its comparisons within strata and to the average rate.

**Cost.** A few large sites that agree give wider intervals. With 10 sites and 3,000 cases, version 3 as a whole covers 97% instead of 96%.

**Tests.** `TestNoSiteExceedsMaxSiteCount` and `TestOneSiteGivesNoClearLead`.
