# A backlog that fed itself

## Problem

A burst of 5,000 queries/s from idle missed its p99, and ended in 503s on a contended host ([capacity.md](capacity.md)). With a few cores taken by other
jobs, one run made 13.7 million site requests, enough for 34,000 queries, and returned 1,288 answers.

## What it was not

All runs have 400 sites on 32 cores and last 10 s.

| guess | test | result |
|---|---|---|
| Sites wait for budget blocks: 155,000 waits in one run. | a budget so large that none waited | no gain: 1,330 errors against 892 |
| Garbage collection | `GOGC=400` | p99 1,026 ms |
| A newly imported cluster is slower than a restarted one. | the host's steal time, per run | Partly, the *machine* was new. Its processors waited 453, 85, 74, 19 and 6 s for the host in its first five runs. The burst takes 500,000 page faults a second, and we infer that the host backs the guest's memory on first use. |

## Cause

A late query cost more than a prompt one, in three ways.

1. After the first round, each relay's message woke the query, which looked up the catalog of every pending site and pooled again. In a profile
   of a backlog that was 25% of the coordinators' CPU, and the search for hedges another 14%.
2. A late region was asked again through its second coordinator, and then through its backup region. That tripled the load where it was already
   too high. In a cold burst no relay has reported a latency yet, so every relay looked late.
3. Admission reacted only when half of the relays or sites were late. But 10% of the evidence is enough to hold every query until its deadline.

## Options

Each row adds to the one above. The builds alternated on one machine, on restarted copies of one cluster, with three seeds.

| build | cold burst: p99 ms | hedged site requests | five slow regions: errors and possibly needless escalations, of 50,000 | hedged site requests |
|---|---|---|---|---|
| before | 796, 497, 482 | 61,000 to 73,000 | 45,599, 44,888, 44,116 | 5.3 to 6.1 million |
| no decision while the site coverage is pending | 461, 454, 456 | 53,000 to 60,000 | not run | |
| no hedge of a saturated relay, whose queries stay in the window and wake less often | 492, 409, 396 | 0 | 45,266, 43,731, 43,190 | 0.3 to 1.2 million |
| one saturated relay that is 1 s late is congestion (kept) | 520, 399, 406 | 0 | 33,628, 31,778, 34,347 | 13,000 to 56,000 |

In the slow regions, six busy loops shared each region's core. The first seed had the most steal time, above all in the first row. These runs had no case
files, so each counted 2 to 11 escalations of a cold burst, and 165 to 405 with slow regions, as possibly needless.

The last row answers three times as many queries as the first with slow regions. The rate still oscillates, because a window returns to 48 once the congestion has ended.

## Why the relay decides

An entry cannot know the network's load: 200 queries/s may all enter at one coordinator, while 5,000/s are 83 at each of 60. So a cap on hedges at the entry
would either block a failover at peak load or not act at capacity. A planned relay sees every query, so it reports the saturation, and the rules of peak load stay as they were.

The existing busy mode of a relay counts queries per round, which a relay that is short of CPU reaches at 200/s. That relay must be hedged, so saturation
counts queries per second instead. The requests that waited out a pause saturate a relay too. Only a query that began after the report can therefore signal congestion.

## A burst is not a load

The first version reported saturation after 128 queries in 100 ms. The [independent fault check](independent-fault-check.md) then failed 33 calls at 200 queries/s: a host's
disk was full, so its sites abstained but sent no packet, and 100 concurrent submissions of one id saturated every relay just as those gathers reached their deadline.
Saturation now takes 400 queries beyond a rate of 1,200/s, and makes a gather unfair only after it has lasted 1.5 s. Each half has a test that fails on the first version.

## What is left

The later detection lets 39,000 to 55,000 hedges through again at the start of a cold burst. At 5,000/s:

| version | new clusters: p99 ms | restarted copies |
|---|---|---|
| before these changes | 755, 855, 1,081 | 796, 497, 482 |
| 128 queries in 100 ms | 742, 503, 759, 507, 655 | 520, 399, 406; and 484, 708, 660, 452, 832, 565 with 0.6 to 5% steal time |
| 400 beyond 1,200/s (kept) | 570, 626, 523 | 569, 433, 486 |

Only the last row's two columns alternated on one machine, so the two thresholds are not told apart, and a new cluster is 0 to 190 ms slower for a reason that we did not find.
The target of 500 ms is still missed from a cold start. A profile of the first second is now flat: system calls take a quarter of a coordinator's CPU, and growing buffers 5% more than later.
A default latency for a relay that has reported none would remove those hedges, but would delay the failover to a spare relay at peak load. It was not built.

With case files, no overloaded run saved a needless escalation: 8,000 and 12,000/s before these changes, and five slow regions after them.
