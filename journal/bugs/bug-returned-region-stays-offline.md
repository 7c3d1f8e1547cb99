# A region that had returned stayed offline behind a failed path

**Found by** a model that fixed [the same bug for one site](bug-returned-site-stays-offline.md).

**Symptom.** A region was down, and returned while its path to one entry stayed cut. For 5 s that entry saved escalations, while the others gave suggestions.

**Cause.** The entry remembered that the region's coordinators had been down until they responded to it, and ignored that the store nodes heard them again.

**Fix.** That memory ends once the witnesses have found a coordinator alive after its last time down. Their verdict counts from 1.25 s earlier, as it does for the start of a failure, so the detector has no further timer.
The region's sites are then shed: a query waits for the connection, and gets 503 without it.

| the witnesses' verdict counts after | scenarios of `TestOutageFailsNoQuery`, of 40, that miss the p99 of 300 ms |
|---|---|
| no delay | 8, with waits of up to 1.3 s for the entry's new connection |
| 0.6 s | 6 |
| **1.25 s** | 0 |

**Still open.** After a power loss, the sites need longer than that to attach, so the entry saves no more escalations than a connected one. After a kill, a pause or a partition it saves needless ones for up to 1.5 s.
Only restarts failed without the delay, but an entry cannot tell a power loss from a pause until the connection resumes. The witnesses would have to report it.

**Cost.** Before Linux 6.15, an entry's connection can resume over 3 s after the store nodes'. Queries that need the region then get 503 at that entry.

**Test.** `TestRegionThatReturnsBehindAFailedPathIsNotOffline`, and `TestKnownIssueResumedRegionBehindAFailedPathIsOffline` for the rest.
