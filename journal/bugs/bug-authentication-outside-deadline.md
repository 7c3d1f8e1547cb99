# Authentication was outside the deadline, and a failure at the limit had no timings

**Found by** the `operator` tester, a model, and in a review of the deadline. With a slow store a request took its 3 s after up to 2 s of authentication.
A query that failed while its profile was counted was unknown to `explain`.

**Cause.** Each handler started its own timer, and only the entry recorded timings.

**Fix.** Authentication and the search for unlisted genes count against the timeout. The time that a body takes to arrive does not. The API records a failure at the limit itself.

**Cost.** Such a query has less time for its sites.

**Test.** `TestAuthenticationCountsAgainstTheDeadlineAndAFailureHasTimings`.
