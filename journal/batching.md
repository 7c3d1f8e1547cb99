# The cost of a query: wake-ups, cold memory and fsyncs

## Problem

The [baseline](baseline.md) used 131 ms of CPU per query at 200/s, which is 26 of 32 cores. The capacity target allows about 6 ms.

## Roofline

Per query at 400 sites and 30 regions, from microbenchmarks on warm caches:

| resource | need | limit |
|---|---|---|
| round trips | 80 ms to the farthest relay, 20 ms to its sites, about 50 ms to a store quorum. With 1% stalls, 98% of queries need one repeat and 4% two, at 60 ms each | about 210 ms at the median and 270 ms at p99 |
| CPU in the work itself | 400 replays of 0.6 µs; 0.6 ms to decide, render, hash and encode; 1.2 ms in the store | about 2.1 ms, or 15,000/s |
| bytes | 70 B per ask, up to 75 B per reply, each twice; a 25 KB answer; up to 15 KB to each store node | under 0.2 MB, or 1 GB/s of loopback at 5,000/s |
| fsyncs | one per site and batch with a first release; 400 writers on one disk reach 15,000 to 18,000/s at 130 to 150 µs of CPU each | 40 per site and second, and well before that every process slows |
| stored bytes | | 2.0 KB per answer and node |

What this left out is the fixed cost of a write. Each one wakes a process whose caches 459 others have evicted. Profiles put
that at roughly 25 µs in the writer's kernel, as much again in the reader, and 100 to 250 µs for a site's whole wake-up. There are
400 site streams, and 1,800 connections from entries to relays, so at 25 writes a second each the fixed cost is about 15 cores.

## Changes, one at a time

100 sites and 8 regions on a quiet 8-core machine, 200/s for 10 s, one run each. CPU in ms per query.

| change, added to those above it | sites | coordinators | p99 ms |
|---|---|---|---|
| leaderless store and [raw socket calls](site-wakeups.md) | 17.9 | 8.7 | 301 |
| injected delay moved from each site to its coordinator, which saves a wake-up that only tests pay | 15.0 | 9.4 | 265 |
| 1 ms of timer slack | 11.3 | 9.2 | 241 |
| all entries use one relay per region instead of both | 8.4 | 7.2 | 242 |

At 1,500/s the last change was the difference between collapse and p99 572 ms.

Four changes for cold memory went in together, and **their separate gains were not measured**: a site's reply cache as one
open-addressed table and arena (the Go map took six dependent misses per hit), interpolation search in catalogs, a ring of scatters with
pointer comparison at the relay, and decoding all replies at the close instead of on arrival. In profiles the map lookup and key
comparison (9% of a site's samples) became a probe of about 4%, and the merge (3% of a coordinator's) left the top twenty. Table-driven rendering of
numbers and names took `NewRecord` from 432 to 466 µs down to 398 µs, of which SHA-256 is 150.

400 sites on a 32-core machine, rates run one after another for 5 s each on one cluster, one run per row. Each cell is p99 in ms and
CPU per query in ms; `miss` means that over 1% failed. The first three rows ran on a contended host.

| settings | 200/s | 1,000/s | 2,000/s | 3,000/s | 4,000/s | 5,000/s |
|---|---|---|---|---|---|---|
| asks every 20 ms, relays 30 ms, store 10 ms | 332, 83 | 933, 23 | miss | | | |
| and one processor per coordinator | 313, 69 | 2,024, 21 | miss | | | |
| the first row with huge pages | 295, 72 | 331, 23 | 2,329, 15 | miss | | |
| asks 40 ms, relays 40 ms, store 20 ms | 315, 60 | 365, 22 | 1,496, 12 | 2,125, 8.9 | miss | |
| and huge pages and `GOGC=400` | 314, 58 | 343, 22 | 840, 12 | 937, 8.8 | miss | |
| and one processor per coordinator | 310, 52 | 337, 20 | 456, 12 | 906, 8.0 | 1,508, 6.3 | miss, 5.9 |

Pacing at 40 ms costs nothing at p99, because the wait overlaps the repeats and the machine is less busy. We kept it, with one processor.

Then, at 2,000 to 2,500/s for 9 s on a machine that other work disturbed now and then:

| experiment | result | kept |
|---|---|---|
| no fsync at sites, as a bound | p99 400 to 423 ms at 2,500/s, against 1,420 to 1,730 | no; it shows that the shared disk is the first bottleneck |
| a pause of 15 ms per charge after a commit, at most 75 ms | half as many commits; p99 550 to 570 ms at 2,000/s, where the old pause collapsed | yes |
| the same, at most 115 or 155 ms | no better; more repeats | no |
| hedge only a silent relay, not a late one | hedged asks fell from 22 to 3 per query | yes |
| fsync as a raw system call | sites 3.3 to 2.9 ms per query | no: a stalled disk would block replays |
| `O_DIRECT` on a preallocated file (microbenchmark, 400 writers) | 87 against 149 µs of CPU, and half the wait; no gain with 100 writers | no: it needs a block-aligned format |
| `fdatasync` on a preallocated file (the same) | 133 against 149 µs | no |
| huge pages alone; `GOGC=400` alone | 11.5 and 11.4 ms per query against 11.7, and no better p99 | no |
| relays paced at 70 ms | no better | no |
| sites under `SCHED_BATCH` with lower priority, or `SCHED_IDLE` | no better, or collapse | no |

The last three rows of the previous table had suggested a gain from huge pages and `GOGC`. A six-run comparison meant to settle it hit a
contended host and collapsed in every variant.

## Wrong guesses

- That instructions were the cost. No profile had a product function above 4%.
- That both coordinators of a region should share its queries. It halves every batch.
- That a longer closing grace was free. Pacing raised the reply latency, the grace scaled with it, and queries with a paused site reached p99 628 ms.

At this point a query cost 7.5 ms at 3,000/s, and the machine held 1,200 to 2,000/s. [capacity.md](capacity.md) continues from here, and
[overload.md](overload.md) covers what happened beyond that rate.
