# A site that replied within 1.2 to 1.6 s failed queries

**Found by** a model tester: 13 to 19% of the queries that needed the site got 503, although each reply could have come in time.

**Cause.** A relay took a delay for the site's own only while it stayed within 50 ms. Otherwise its window shrank to what the site answers in 300 ms, and the withheld requests left too late.
Once an isolated request had shown the delay, the window still shrank for each reply that took 150 ms longer than the fastest.

**Fix.** For a delay between 0.6 and 2 s, the window allows half as much again. The latency after a step counts as such a delay until one leaves that range. The rule for a late site is unchanged.

| queries a second; a new delay every 100 ms, for 10 s | failed before | after |
|---|---|---|
| 2 | 2 of 18 | 0 |
| 30 | 149 of 271 | 0 |
| 200 | 1,204 of 2,052 | 0 |

**Wrong guess.** The first version kept the first step. The request that is in flight when the delay begins has only half of it, so some runs still failed for 10 s.

**Cost.** A real queue that begins with a step can grow by half before the window limits it.

**Still open.** A delay that doubles, such as from 0.4 to 0.8 s, fails queries for up to 15 s. One of 1.6 to 2 s does so while it lasts, because some replies miss the deadline.

**Test.** `TestSiteWithAVariableDelayBelowTheDeadlineIsHeard` in `internal/testbed/simulation`, and `TestKnownIssueWidelyVaryingDelayFailsQueries` for the rest.
