# Rounds of a large network

## Problem

The targets on 32 cores are a p99 of 400 ms for 2,000 sites at 200/s, and for 1,000 sites at 1,000/s with 16 ms of CPU per query.
A round costs 250 to 500 µs per site there, in the site and its relay. The rounds followed only the load, and were capped at 20 ms while a relay had spare credit:
for 2,000 sites that is 100,000 exchanges a second, or the whole machine.

## Runs

`tools/benchmark.sh` with `SITES`, seed 7, from a cold start, on 32 AMD EPYC cores, for 20 s (the first row 16 s). One run per cell: failed calls; p50, p99 in ms; CPU ms per query.
Every answer was re-read and 1% recomputed, without a violation. "In memory" is `TMPDIR=/dev/shm`: a bound, since nothing is then durable.

| build | 1,000 sites, disk | 2,000 sites, disk | 1,000 sites, in memory | 2,000 sites, in memory |
|---|---|---|---|---|
| rounds up to 60 ms | 27%; 1,549, miss; 26.6 | 42%; miss, miss; 147 | | |
| up to 90 and 120 ms, paced surveys, witnessed promotions, a higher latency limit for admission | 5.8%; 604, miss; 24.4 | 25%; 1,778, miss; 139 | 0; 260, 379; 23.0 | 0; 266, 537; 113 |
| the same with fixed rounds of 100 ms | | | | 0; 322, 512; 93 |
| `a508ac91`: relays get time for their rounds, and [sites pace a congested disk](node-size.md#the-shared-disk) | 0.7%; 346, 2,634; 24.0 | 16%; 1,420, miss; 138 | 0; 265, 400; 23.3 | 0; 268, 470; 110 |
| a region with an entry and a store node is killed after 6 s | | 10%; 1,230, miss; 135 | | 0; 298, 682; 116 (the second build) |

**Neither target is met on one disk.** It completes about 6,000 syncs a second, every first release needs one, and the store's syncs queue behind the sites'.
The 1,000 sites recover as their packets are paid: the last 4 s had a p99 of 392 ms. In the run with the killed region, 122 queries escalated needlessly. In the two that were read, sites had replied that they were unavailable.

Without the disk, the slowest 1% at 2,000 sites is about half slow gathers, as in the first 4 s (p99 513 ms), and half queries that wait for a paused site.
The 23 ms of CPU are 13 in coordinators, 7 in sites and 3 in the store. In a profile, no part dominated an entry: the decision took 23%, rendering 8%, decoding 8%, and system calls with the scheduler about 20%.

## Changes

Only the rows above were measured, so the gain of each change by itself is unknown unless it is stated.

| change | reason |
|---|---|
| The longest round grows with the square root of the sites. | Queueing stayed at its cap with rounds of 60 ms. |
| A large network starts a burst with its longest rounds, and ends second copies by a leaky bucket. | The mean load needs 370 ms to show a congestion. By calculation, the first 200 ms cost 20 CPU-seconds. |
| A long round has one pass for retransmissions, up to 30 queries per round. | Nearly every query has a stalled reply, which otherwise costs a whole round. With more queries the pass wakes most sites twice. Without it, and with links paced at 20 ms or more, the first build failed 10% at 1,000/s instead of 27%. |
| Links between entries and relays are paced by the number of entries. | Ten entries have a sixth of the links. With 1,000 sites on 16 cores, this and the pass took the mean gather from 204 to 165 ms. |
| Surveys of a slow query are paced. | Each relay's response caused a survey of all outstanding sites: 26% of an entry's CPU in an overload at 2,000 sites. |
| The decision runs outside the entry's mutex. | It was half of the work under that mutex. |
| A relay's timeout includes its rounds at any load. | The distant relays were overdue for many queries, so routes moved and queries asked every relay. The mean wait fell from 19 to 7 ms, and the share of waiting queries is 0.7%, where an earlier build had 30%. |
| A local cluster leaves the entries unpinned, with two processors. | Pinned beside 65 processes, an entry got 0.37 of a core. |

## Wrong guesses

- That the processor was the first limit. The store's save took 230 to 850 ms while it used two cores.
- That queueing alone finds the best round. It settles near saturation: fixed rounds of 100 ms save 18% of the CPU, and cost 55 ms at the median.
- That admission had regressed, because 400 sites on 16 cores answered only 3,584 of 6,000 at 1,000/s. A repeat answered 4,804, with the cores 84% busy at 15 ms per query.
  In a run of 15 s, 123 calls failed, and the last 10 s had 3 misses. The cold start needs more than those cores; no earlier build was run beside it.

## Hedges into a backlog

`TestRedundantRequestsDoNotOverloadSitesBelowTheirCapacity` failed in about 4% of its runs, and at the release in at least 1 of 30. In a trace, a site's second relay declined every copy,
so no entry saw the backlog, and hedges filled the credit of all three streams.

| change | failed runs | kept |
|---|---|---|
| a budget for hedges to sites that were late before | 5 of at most 200 | no |
| exhausted credit counts as a backlog | 11 of 300 | no |
| no hedge while both planned relays lack spare credit | 1 of 280 | yes |
| no hedge while the second one does | 3 of 560 | no: it is no better, and withholds more hedges |

The remaining failures came from [a backlog that the relay missed](bugs/bug-one-slow-site.md), which is fixed. No record shows whether this test was the one that once failed CI's step `detect_coordinator_races`. Ten further runs with the race detector passed on busy cores.

## Simulated growth

    go test ./internal/testbed/simulation -v -run CostPerSite -sites 10000 -regions 100 -timeout 0

| sites, regions; 200/s | p50, p99 ms | per query: modelled CPU ms, kB | heap MB | per site, against 400: CPU, bytes, memory |
|---|---|---|---|---|
| 400, 30 | 153, 155 | 23, 119 | 292 | |
| 10,000, 100 | 238, 300 | 132, 1,421 | 9,438 | 0.23, 0.47, 1.29 |

The CPU is a model of writes and messages, and falls because the rounds are longer. Each coordinator still holds the whole roster, about 2.6 kB per site.
With 500 regions the memory per site would therefore be about four times that at 400 sites. That layout was not run.
