# A call failed when a region returned just before its deadline

**Found by** the developers, models, in a run of single faults under load.

**Symptom.** A region was cut off for 12 s. One of 1,200 calls, which began 1.8 s before the heal, got 503 after 2.2 s, and its two retries failed too.

**Cause.** The region's streams reappeared in the last moments of the gather. Its sites had been `late`, but now had a stream and no timeout, so they counted as
shed. The retries had under 1 s, at coordinators that had not reconnected yet.

**Fix.** A site stays `late` if it had no stream and its region was down after the query's first second. A single site that returns so late still gives 503,
because a retry reaches it.

**Test.** `TestRegionThatReturnsAtTheDeadlineFailsNoQuery` in `internal/coordinator`.
