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

With 12 coordinators on one core, the failures of [a starved machine](field-layout.md#final-runs) were not reproduced: no call failed in three periods with the budget and three without.
Beside a full test run, 6, 74 and 0 calls failed with it, and 0, 1 and 0 without. The median was already high before the first period and varied between them, so that run shows no gain, and does not exclude a loss.
The simulation, whose clients never hedge, does reproduce them: coordinators of one region in five that take 2 ms for each message fail 1 to 13% of the queries.
So hedges are not their cause. With 3 to 15 ms, none failed, probably because such a relay is soon overdue and the backup region takes over.
A relay that is just over its capacity keeps responding to old requests, so it stays every entry's first choice until its queue exceeds the deadline.

The commit "Route around a minority of slow relays" ranks a relay last among the responding ones for 3 s after a response that took 0.5 s beyond its round trip, if at most a quarter of the relays are that slow.
The overloads below are 18,000 queries in 6 s to 400 sites on 16 cores of a busy machine, alternating with the rule switched off.

| version | failed queries in the simulation, six seeds | failed in an overload, with; without |
|---|---|---|
| before | 7 to 81 of about 630 | |
| at any load | 0 | 9,872, 9,356, 8,354; 7,535, 8,270, 7,584 |
| only while the entry is not congested (that commit) | 0 | 3,275, 4,740, 5,668; 6,123, 2,091, 5,778 |

The first version costs about 14% of the answers in an overload, probably because moving to a second relay splits the batches. The second shows no cost, within a wide variation.
It was reverted because it came too late for the release's benchmarks and fault check, and it has not met real starved coordinators. Restoring it is the next step for this issue.

## The cost of a start

The 133 starts take about 70 CPU-seconds, which keeps 9 of 16 cores busy for 8 s. The store's CPU does not rise, so the guess that store calls matter was wrong.

| part | share of the 16 cores, in 6 s |
|---|---|
| `encoding/gob` reads the version as one message, into a buffer that grows in steps of 10 MB | 13% |
| it decodes the rows by reflection | 13% |
| the index | 7% |
| decryption and the hash | 4% |
| moving the heap to huge pages | 7% |

The first two are waste, about 60% of a start. Removing them takes another file format or a decoder of our own. Neither was built: a site of 85 MB starts in 0.8 s on its own machine.

The harm comes from sharing the processors, so the load and the move to huge pages now run on a thread with a nice value of 10.
Nice 19 was not tried. On a host that stays saturated it would keep a site offline for a minute, which turns load into escalations.
The restarts below alternated within five runs on 16 cores, and other programs used the rest of the machine. Those of the third run also had a full test run on the same cores.

| priority | failed calls of each restart, by run |
|---|---|
| usual | 0, 0; 363, 69; 277; 0, 11; 0, 0 |
| low | 0, 0; 0, 0; 51, 20; 0, 0; 0, 0 |

The fifth run had the final code, and the hedge budget in every restart. From 4 s after the kill until 14 s after the start, 26 and 73 of about 3,300 calls took over 300 ms at the low priority, against 419 and 411.
The p99 was 281 and 367 ms, against 2,046 and 755.

On 32 idle cores no call failed and none got 503, with or without the changes, in three alternating runs. There the low priority has a cost, because the slow calls of the return come about 2 s later:

| | calls over 300 ms during the return | p99 ms from 4 s after the starts |
|---|---|---|
| before | 102, 50, 93 | 222, 192, 228 |
| after | 99, 98, 75 | 460, 422, 444 |

On 16 cores, groups of such slow calls had no reason to wait, and ended together. Probably each site that attached prolonged their first round.
A later change keeps a site that returns during a query `offline` in it, and those groups did not recur. The runs on 32 cores were not repeated with it.
