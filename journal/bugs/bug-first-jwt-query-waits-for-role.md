# The first query of a JWT waited for its role

**Found by** a model tester, on a local cluster with 6 coordinators in 3 regions. A JWT's first query of the day took three more round trips, and first bursts without a sign-in got 503.
With a store majority paused, a query with `timeout_ms` 500 got its 503 after 2.0 s.

**Cause.** The [role register](bug-jwt-holds-both-roles.md) was read and written before the request started, and before its first heartbeat.

**Fix.** The update runs beside the request, and only a successful response waits for it, also if it was forwarded. An answer can so be saved without a recorded role. Its submitter gets 503, and can never read its packets.
The [inheritance of a history](bug-changed-subject-restarts-limit.md) must still precede the first admission. It now reads all names at once, and once for each process instead of each day.

A new requester's first query in s, which is the median of 3, and the 503s among 48 queries in first bursts of 12 over all coordinators:

| round trip between regions | JWT | without a role register | update first | update beside the request |
|---|---|---|---|---|
| 150 ms | one name | 0.66, 0 | 1.11, 0 | 0.66, 0 |
| 150 ms | also `oid` | 0.66, 0 | 1.11, 4 | 0.81, 0 |
| 300 ms | one name | 1.29, 4 | 2.20, 32 | 1.30, 0 |
| 300 ms | also `oid` | 1.30, 6 | 2.20, 33 | 1.60, 25 |

**Cost.** A token with a second name in `sub`, `uid` or `oid` keeps one more round trip at its first request to a process. While the store has no majority, that request can take 2 s to fail, whatever its `timeout_ms`.
A first request of the day that needs no store otherwise, such as for the definition, also gets 503 in the first 5 s of such an outage.

**Test.** `TestQueryRunsWhileItsRoleIsRecorded`, `TestFailedQueryDoesNotWaitForItsRole` and `TestNoRequestSucceedsBeforeItsRoleIsRecorded`.
