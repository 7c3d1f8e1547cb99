# The only site that gave both therapies overruled 24 others

**Found by** the `answers` tester, a model. 24 sites each gave one therapy, and a 25th gave both, with the opposite result. Its therapy got a `clear` lead,
and when it was offline the other therapy led without a flag.

**Cause.** One site's comparison outweighs the pooled rates in the case-mix fit. `clear` counted the sites that give the leader and not those that compare it,
and the margin for missing sites ignored their share of the comparisons.

**Fix.** In method version 3, `clear` needs comparisons at 10 sites. Nothing is suggested if fewer than 3 sites reverse a pooled lead of 3 standard deviations.
Outside sparse evidence, the margin and the wait also follow the missing sites' share of the comparisons.

**Cost.** On synthetic sites with up to 15,000 cases, `clear` fell from 13.8% to 12.4% of the queries at 12 sites. At 400 sites, flags rose from 7.5% to 8.0% and waits from 1.4% to 1.8%.

**Test.** `TestOnlyComparingSiteDoesNotDecideAlone`.
