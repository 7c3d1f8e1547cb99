# A request behind a slow site's window could wait until its deadline

**Found by** `TestRedundantRequestsDoNotOverloadOneSlowSite`, before the window was released. With one entry and a site at 75% of its capacity, one query got 503 in 3 of 57 runs.

**Cause.** A free slot of the window goes to the withheld request whose timer fires next. While a backlog drained, one request lost 195 times to newer ones.

**Fix.** A request with at most 1 s left may use one further slot. The test then passed in 151 of 151 runs.

**Cost.** A backlogged site's queue can be one request longer.
