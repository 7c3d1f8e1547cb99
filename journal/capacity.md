# From 2,000 to 5,000 queries a second on 32 cores

## Problem

After [batching](batching.md), a cold burst at 2,000/s used 11.1 ms of CPU per query (coordinators 5.8, sites 3.3, store 2.0), with a p99 of 830 ms. The target allows about 6 ms.

All runs below have 400 sites and start cold, last 10 s, and use a 32-core virtual machine. Its host is shared: † marks a run, or a group of three or four, in which the machine
waited over 30 CPU-seconds for it. Identical settings then differ by far more than most changes. `miss` means that over 1% failed.

## Less work per query

Each was measured by itself, on a few cores:

| change | gain | entry |
|---|---|---|
| packed replies, fewer chunks, fewer decisions | 690 to 870 → 465 to 635 µs at the entry | [stored-record.md](stored-record.md) |
| group fsync, journaled headers and a key filter in the store | 1.2 → 0.9 ms | [store-cpu.md](store-cpu.md) |
| asks in batches, and preallocated ledgers | 1.7 → 1.5 ms at sites; a first release waits 18 ms instead of 35 | [site-wakeups.md](site-wakeups.md) |

## Rounds at the relay

A query waited for three independent write intervals, and a stalled ask for a timer of twice the usual latency on top. The relay now sends new asks,
repeats and replies in one round. Sites answer in order, so an ask that a site has skipped is repeated in the next round.
With 200 sites on 16 cores, one run each, p99 at 200/s fell from 305 to 243 ms. The time saved pays for longer intervals.

| entry, relay, store interval in ms | 3,000/s: p99, CPU ms | 4,000/s | 5,000/s |
|---|---|---|---|
| 40, 40, 20, without rounds † | miss, 7.6 | miss, 6.1 | |
| 40, 40, 20 † | miss, 7.2 | miss, 5.7 | |
| 60, 60, 30 | 798, 7.2 | miss, 5.8 | miss, 4.8 |
| 80, 40, 30 | 396, 7.4 | 714, 5.8 | |
| 80, 80, 40 | | 745, 5.4 | |

Two mistakes on the way. Treating any reply to the same round as a skip repeated 10% of the asks, and added to the backlog of an overloaded site. And
switching to a pacing without a burst charged the earlier burst as a debt, which held the first busy round for 120 ms.

## Placement

In all of those runs 20 to 30% of the cores were idle. A trace of the rounds showed relays waking 100 to 400 ms late, and the scheduler's statistics showed
processes waiting two to four times as long as they ran. A query needs all 30 relays, so it meets the longest run queue of the machine. With intervals of 60, 60 and 30 ms, one run each:

| change | 4,000/s: p99, CPU ms | 5,000/s |
|---|---|---|
| none | miss, 5.8 | miss, 4.8 |
| two processors per coordinator | 460, 6.0 | |
| sites at lower priority | 892, 5.7 | miss, 4.7 |
| `GOGC=400` and no asynchronous preemption | miss, 6.0 | |
| **each region's sites and coordinators on one core** | 394, 5.1 | 416, 4.2 |

Pinning gives every region the same share, and a relay's write wakes its sites without an interrupt to another core. It is the default of `cluster up` where the cores
divide evenly. It is a property of running a whole network on one machine, and the alternatives get it too: it took NATS from 600 to 1,600/s.

We had taken the shared disk for the first limit, because removing the fsync helped. Commits now average 3 ms at 5,000/s.

## Tried afterwards

At 5,000/s, alternating on one machine. The first 2 s, in which nearly every packet is a first release and every chunk is new, set p99; later windows have 385 to 410 ms.

| change | p99 ms | CPU ms | kept |
|---|---|---|---|
| none | miss†, 695, 475, 467, 496, 432 | 4.2 to 4.4; 5.0† | |
| profile-guided optimization | 617†, 477, 535 | 4.2 to 4.6 | no: within the noise |
| `GOGC=300` | miss†, 469, 438 | 4.2 to 4.3; 4.8† | no: within the noise |
| both | 473, 442, 441 | 4.2 | no |
| sites commit every other round | 510†, 457, 489 | 4.2 to 4.4 | no: 7% repeats instead of 2%, and 40 ms more in the steady state |
| four processors per store node instead of two | 539, 476, 430 | 4.2 to 4.3 | no |

On a contended machine we also reserved 4 or 5 cores for the store, and left the second coordinators unpinned. Every variant missed there, as did the default, so those runs decide nothing.
The rejected variants are compiler flags, environment variables, constants and `taskset` masks, so they have no commit.

## A new cluster starts more slowly

The runs above each restarted a copy of one imported cluster, and had no case files. On newly imported clusters at commit 734cbb8, three runs at 5,000/s had a p99 of 755, 855 and
1,081 ms, with no miss. A run of 30 s had 753, 392 and 389 ms in its three windows. So the target is met once warm and missed from a cold start. Whether the
new cluster, the machine or the store fixes in between made the start slower was not traced. With pinning, NATS holds 2,000/s and gRPC 400/s.

## Distance left

A query costs 4.2 ms against a roofline of 2.1. Socket calls and wake-ups are about a third of it, and rendering, hashing and pooling a sixth. With 30% idle,
the machine tolerates little contention: when the host takes about 5% of its time the store falls behind, and the burst ends in 503s. One connection per pair of regions
would halve the entries' writes, at the price of a further hop and a new failure case; it was not built.
