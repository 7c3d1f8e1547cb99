# One round interval, and routes around slow machines

## Problem

At 2,000 sites on 15 machines, [a query mostly waited for the slowest machine](where-the-time-goes.md). A relay lengthened its rounds by eight times its own queueing delay,
so the last site waited 55 to 74 ms for its round and the first 90% about 20. Its retransmission took another 24 to 37 ms. With one starved machine, 14 to 27% of the calls were refused beside idle cores.

## The model

The simulation gave each process a core. It now has machines whose cores the processes share, with steal time, a cost for each wake-up, and stalled replies:

    go test ./internal/testbed/simulation -run NONE -bench SharedMachines -benchtime 1x -sites 400 -regions 30 -machines 1 -cores 32

That command gives the peak a p50 of 162 ms and a p99 of 194, where real processes had 161 and 194. Its CPU time is about twice the real one, and only compares designs.

2,000 simulated sites were too slow for a comparison. The **scaled network** below has 400 sites in 40 regions on 15 machines of 4 cores. A scratch build counted five times the sites in the rules of the rounds,
and multiplied a site's wake-up by 2.5. The machines lose 20% of their time, and the slowest 45% unless another share is stated.
Each cell is one run of about 1,000 queries at 200/s, so **a p99 is uncertain by about 30 ms, and by far more with a starved machine.** The gather is the time from the entry's start to its close.

## Rounds

Each relay reports its queueing delay, and each entry passes the median on. The interval is eight times that median, or twice a relay's own delay if that is more.
The rounds thus still reach their limit when the whole network is saturated. A site's lateness follows its relay's own delay as before, which the earlier experiment with a plain cap lacked.

| scaled network; gather p50 / p90 / p99 in ms | slowest loses 45% | 70% | CPU ms |
|---|---|---|---|
| before | 191 / 231 / 292 | 223 / 275 / 329 | 75 |
| the median's interval; replies are reported when a stalled site is overdue | 180 / 226 / 295 | 200 / 264 / 321 | 73 |
| **and a retransmission from 0.3 of the round on, with half the margin for lateness** | 179 / 206 / 242 | 194 / 238 / 302 | 68 |
| that with once a relay's own delay | 177 / 201 / 224 | 194 / 237 / 316 | 69 |
| that with four times the median | 165 / 191 / 217 | 188 / 234 / 337 | 95 |

The product goes further than the third row: it has a pass every 10 ms in which a retransmission is due. A pass writes only to the stalled sites, so their number and not that of the passes sets its cost.
The earlier report gained 1 to 2 ms by itself, with fixed rounds of 60 ms. Only a tenth of those relays had a stalled site, and it matters only if that relay is also the last.

A relay with spare credit used to stop at a third of the longest round, whatever its queues. 400 sites on one machine that loses 70% of its time, p50 / p99 of the whole query for seeds 2 and 3:

| | seed 2 | seed 3 |
|---|---|---|
| before | 418 / 836 | 408 / 821 |
| common rounds, still up to 20 ms | 438 / 798 | 401 / 632 |
| **up to 60 ms** | 386 / 605 | 350 / 510 |
| without steal time: before; after | 162 / 197; 160 / 196 | 161 / 199; 160 / 195 |

## Slow relays, slow entries and admission

| change | without | with |
|---|---|---|
| An entry avoids a relay with a standing queue. `TestSlowCoordinatorsFailNoQuery` | 326 of about 640 queries fail | none; p99 214, 248 and 591 ms for three seeds |
| the same in the scaled network, whose slowest machine loses 85%; 92% | gather p50 301; 530 ms | 283; 468 ms |
| Coordinators forward less to an entry whose timers are late. Slowest machine loses 80%, two seeds | p99 1,382 and 1,884 ms | 491 and 622 ms |
| the same, 45% | p99 407 and 383 ms | 377 and 409 ms |
| A long tail holds no credit. 14 runs of variants of `TestStarvedMachineCausesNoRefusal` | two refuse 24 and 39% of the queries | none refuses any |

- **The relay's signal is the time in transit,** which excludes its sites: another relay would not make those faster. It counts responses after their query's close, which the [reverted first attempt](mass-restart.md) missed.
  A threshold of 20 ms instead of 100 gained nothing that one run could show. The rule is off in a saturated network, where that attempt failed more queries.
- **An entry was the largest part of the slowest 1%** beside a starved machine, because each of its queries passes its scheduler about eight times.
- **The refusals were rare but long:** one slow epoch cuts the credit, and the queries with credit are then no faster, so it stays low.
  The rule applies only below `second_path_rate`. Above it, a saturated network also has long tails, and admitting more would lengthen them.

Rebuilding the routes, which each paused site causes several times, was 5% of an entry. Unchanged plans now share their targets: 2.0 to 0.9 ms of CPU and 1,000 to 250 kB for 2,000 sites (`BenchmarkRebuildRoutes`).

## Rejected

Scaled network with fixed rounds of 60 ms; gather p50 / p99 in ms.

| design | no steal time | with it |
|---|---|---|
| unsynchronized rounds | 162 / 226 | 194 / 259 |
| **rounds aligned on the wall clock** ("Align the rounds on the wall clock", reverted) | 157 / 228 | 196 / 265 |
| the same without the pacing of the links, and with the earlier retransmission | 159 / 215 | 192 / 255 |
| a round begins 45 ms after the oldest request's slack has ended, so that the entries' queries start it | 191 / 237 | 210 / 271 |

Wrong guess: that aligned rounds would save half an interval. A query does wait only once, but then waits for the retransmissions of all regions together, which unsynchronized rounds hide behind the last relay's wait.
The sites of a machine also wake together. The p99 cannot gain in any case, because 1% of the queries just miss a round.
One frame for each entry and round was not built: at 200/s an entry has about one query in a round, and a frame that just misses its round costs a whole one.

## On 15 machines

2,000 sites at 200/s, one run per row unless two are listed. **The later builds also have that day's changes of the sites, the entries and the method, so the rows do not show this entry's own gain.**

| build | stolen cores | p50, p99 ms | queries that wait | CPU ms |
|---|---|---|---|---|
| f34d8ada | 6 to 10 | 271, 505 | 1.4% | 182 |
| e3a94b04, traced and profiled | 8 | 233, 403 | 1.3% | 168 |
| a scratch build with aligned rounds of 50 ms | 6 to 10 | 246, 380; 253, 446 | 1.3% | 141 to 142 |
| with two starved machines: 4.5 times the median | 4 to 4.8 of 8 on each | 512, 1,400 | 8% | 187 |
| the same: aligned rounds of 50 ms | the same | 600, 1,644 | 14% | 162 |
| the same: eight times, and one of the two limited to 3 cores | the same | 694, 1,784 | 20% | 186 |

With the starved machines at most one call failed in each run, where earlier builds had failed 14 to 27% on other hosts. **The p99 of 500 ms is missed,** because the sites of such a machine have no other route.
At 1,000/s, 17% of the calls still fail, with the entries' two processors saturated.

The aligned build saves 16% of the CPU and costs 13 to 20 ms at the median. The runs do not separate its alignment from its longer rounds, or from the other row's trace.
The factor stays at eight, because a larger one also applies to the peak at 400 sites, where it was not measured. Unaligned rounds of 50 ms are the next run to make.

## What stands in the way

Over 1% of the queries wait for a late site, so the p99 is one of those waits. Without them, a p99 of 250 ms at 2,000 sites leaves the gather about 165 ms: the trace has 85 ms for the hop to the entry, the save and the return. The wire takes 100 of those, and a retransmission 45.
That leaves 20 ms for the round and all queues, but a round of 20 ms costs 100,000 wake-ups of sites a second. The fifth row of the first table shows the price: 40% more CPU for 25 ms.
