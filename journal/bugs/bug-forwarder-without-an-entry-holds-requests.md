# A coordinator without an entry held each request for 3 s

**Found by** a model tester. One of two coordinators behind nginx lost its links to the entries, and still reached the store. 34 of 80 calls failed, because its 503 came too late for a retry.

**Cause.** A coordinator that reaches the store took the entries for failed, and waited for their successors. Running entries have none.

**Fix.** Once it has heard no entry for 4.5 s, which exceeds a takeover, it refuses a request after 0.3 s. No entry has that request, so the 503 is final.

**Cost.** Requests of the first 4.5 s are still held.

**Test.** `TestForwarderWithoutAnEntryRefusesInTimeForARetry`.
