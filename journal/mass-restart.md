# A third of the sites restart together

## Problem

On 16 cores, the start of 133 of 400 sites failed 49 calls at 200 queries/s. The suspects were the sites' store calls, and the clients' hedges.
All runs here have the usual cohorts and the common conditions, and their answers were not checked.

## Hedges

While the sites are down and not yet offline, every query waits for about 3 s. Each call then made a hedge after 0.7 s and another after 1.4 s.
The client's retry budget did not apply, because no coordinator failed, and because each of the 2,000 clinicians has a client with a full budget.

| option | finding |
|---|---|
| A full token bucket in each client, as in gRPC | Rejected on paper. A clinician makes a few calls an hour, so the bucket is always full. |
| A bucket at the coordinator, which says `overloaded` in its heartbeats once that is empty | Rejected on paper. It sees all clients, but all queries wait while a region fails, and those at that region's coordinators need their first hedge. |
| **Two attempts are free, and a third needs a token from a bucket that starts empty** | Chosen. An attempt that has failed, or has been silent for 0.6 s, does not count, so every call can leave a dead coordinator or region. |

On 32 cores, three alternating runs of 6,000 calls made 920 to 934 further attempts without the budget, and 517 to 543 with it. No call failed in either, and the latency of those 3 s did not change.
The coordinators used about 8.5 cores in those seconds either way, against 3 before, so hedges are the smaller part of the cost of a wait.
