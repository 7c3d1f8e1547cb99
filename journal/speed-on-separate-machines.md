# The faster design on separate machines

## Question

2,000 sites saturate one machine of 32 cores at 200 queries/s, so it cannot show what a query waits for when each group of regions has its own processors and links.
Where does the time go at that size with method 5, which round schedule shortens the p99 there, and what do the cheaper sites and entries gain at 200 and 1,000 queries/s, and beside a starved machine?

## Method

The layout and the commands are those of [the earlier runs](growth-on-separate-machines.md#layout): 2,000 sites in 100 regions on 15 virtual machines of 8 AMD EPYC cores, with the coordinators spread over all of them, and a sixteenth for the clients.
Round trips take 20 ms within a group of three machines, 40 ms between neighbouring groups and 80 ms otherwise. Cohorts are a tenth of the usual size.
Each run starts a cold copy of one imported cluster, and lasts 20 s at 200 queries/s, or 15 s at 1,000/s with `--client go-shared`.

- **The hosts were shared, and traffic passes through a tunnel in user space on each machine.** *Steal* is the cores that the 15 machines lost to their hosts during the load, of 120, and the most that one lost.
- Latencies are of all calls, and *failed* marks a percentile that falls on a failed call. *Wait* is the share of the queries that waited for a late site.
- The check re-read every answer and recomputed a sample from its packets. **No check that finished found a violation.** In the rows marked † it reached the run's timeout, so their answers are unchecked, and they have no waits or CPU.
- Only two runs had the case files. Without them the count of needless escalations is only an upper bound and is left out.

## The release against the new build

The previous release, fc7bf43e, and 3ab9be79 alternated on one set of machines, with the same seed in each pair. **These hosts took 16 to 33 cores, against 8 to 14 in the quieter runs below.**
Replacing three of the machines with the most steal time beforehand did not help. The clients' machine lost up to 5.3 cores too.

| queries/s, seed | build | steal: all, most | failed calls | p50, p99 ms | wait | CPU ms: all; coordinators, sites, store |
|---|---|---|---|---|---|---|
| 200, 311 | fc7bf43e | 31.0, 5.4 | 42 of 4,000 | 948, failed | 16.4% | 191; 77, 99, 15 |
| | 3ab9be79 | 33.2, 5.0 | 0 | 530, 1,557 | 8.1% | incomplete |
| 200, 312 | fc7bf43e | 31.0, 5.0 | 0 | 700, 1,591 | 4.6% | incomplete |
| | 3ab9be79 | 31.3, 3.9 | 0 | 433, 843 | 3.7% | 175; 73, 89, 14 |
| 200, 313 | fc7bf43e | 28.3, 5.0 | 0 | 500, 1,228 | 4.0% | 183; 70, 100, 13 |
| | 3ab9be79 † | 19.2, 2.7 | 0 | 332, 1,411 | | |
| 200, 314 | 3ab9be79, traced † | 21.6, 3.8 | 0 | 413, 1,094 | | |
| 200, 331 | 3ab9be79, with the case files | 30.0, 4.3 | 0 | 487, 1,301 | 3.6% | 172; 72, 87, 14 |
| 1,000, 321 | fc7bf43e | 29.1, 3.8 | 47% | 2,737, failed | 4.2% | 54; 25, 25, 4 |
| | 3ab9be79 | 31.2, 4.2 | 61% | failed | 11.8% | incomplete |
| 1,000, 322 | fc7bf43e | 21.8, 3.5 | 28% | 1,650, failed | 2.6% | 56; 26, 26, 4 |
| | 3ab9be79 | 26.1, 3.7 | 35% | 1,844, failed | 5.3% | 51; 25, 22, 4 |
| 1,000, 323 | fc7bf43e | 25.3, 4.5 | 53% | failed | 4.2% | 52; 24, 24, 4 |
| | 3ab9be79 | 16.1, 4.3 | 45% | 2,522, failed | 9.0% | 54; 25, 24, 4 |

*Incomplete* means that the report covered only 187, 190 and 99 of the 200 coordinators. Why was not examined. In the run with 61% of failures the clients' machine lost 5.3 cores, and the generator was up to 743 ms late.

- **At 200/s the new build has the lower median in all three pairs,** by 34 to 44%, and failed no call. Its p99 is lower in two pairs, and higher in the third although it had less steal time. The sites use 87 to 89 ms of CPU against 99 to 102.
- **At 1,000/s these runs show no gain.** The new build failed more calls in two pairs and fewer in one. In each pair the build with more steal time failed more.
- The run with the case files had no miss and no needless escalation. It recomputed 300 answers, and compared the packets of 2 sites with their case files.

### A partitioned machine

One run of 3ab9be79 took 40 s at 200/s, with seed 341 and the case files. The steal was 27.9 and 4.2 cores. From 16.6 to 26.6 s one machine, with 140 sites, 12 coordinators and a store node, was partitioned from all others.

| seconds | calls | misses | p50 ms, by window of 4 s | p99 ms |
|---|---|---|---|---|
| 0 to 16 | 3,163 | 0 | 385 to 481 | 630 to 1,172 |
| 16 to 28 | 2,419 | 943 | 946 to 2,101 | a miss |
| 28 to 40 | 2,418 | 0 | 425 to 600 | 797 to 1,379 |

The misses were 24 calls that failed with HTTP 503, and 919 escalations that the check calls needless. It takes the partitioned sites as running, and in its ten examples the largest missing sites were theirs or paused. The other 909 were not examined.
All 8,000 calls had a p50 of 503 ms and a p99 of 2,312 ms, 15.9% waited, and a query took 174 ms of CPU.
The check recomputed 1,559 answers and found no violation. None of the 119 compared answers with figures had another status or leader than with all sites. Of 70 without figures, 21 would have had them.

### A starved machine

The processes of one machine, with 140 sites and 14 coordinators, were limited to 3 cores, at 200/s. **Three of these four runs are void, so they compare nothing:** to save time the load began 42 s after the start instead of 46, and one other machine was not ready.

| seed | build | steal: all, most | failed calls | p50, p99 ms | |
|---|---|---|---|---|---|
| 351 | fc7bf43e † | 28.9, 3.4 on 14 machines | 48% | 2,761, failed | void |
| | 3ab9be79 | 15.9, 5.3 on 14 machines | | | void: the store had no quorum yet, and the load did not start |
| 352 | fc7bf43e | 20.8, 4.1 on 14 machines | 41% | 2,288, failed | void |
| | 3ab9be79 † | 27.1, 5.3 | 275 of 4,000 | 1,464, failed | the limited machine also lost 2.5 cores |

A first attempt at the run with the case files was void too, because its start time had already passed.

## Earlier builds, on quieter hosts

These runs used other machines, with seed 7 at 200/s and 12 at 1,000/s in every finished report. f34d8ada precedes the [common rounds](common-rounds.md), the [cheaper entry](entry-cost.md) and the [cheaper site](site-round.md). They are not alternating repeats.
*Aligned* is a scratch build with fixed rounds of 50 ms, aligned on the wall clock.

| queries/s | build | steal: all, most | failed calls | p50, p99 ms | wait | CPU ms: all; coordinators, sites, store |
|---|---|---|---|---|---|---|
| 200 | f34d8ada, traced and profiled | 13.1, 3.1 | 0 | 315, 811 | 1.5% | 177; 67, 98, 12 |
| | f34d8ada | 10.4, 2.4 | 0 | 271, 505 | 1.4% | 182; 69, 102, 12 |
| | aligned | 9.0, 2.6 | 0 | 253, 446 | 1.3% | 141; 59, 70, 12 |
| | aligned | 7.9, 2.0 | 0 | 246, 380 | 1.3% | 142; 60, 70, 12 |
| | e3a94b04, traced and profiled | 7.8, 2.1 | 0 | 233, 403 | 1.3% | 168; 63, 93, 11 |
| 1,000 | f34d8ada, traced and profiled | 14.1, 2.7 | 41% | 2,245, failed | 4.9% | 54; 26, 24, 4 |
| | e3a94b04, traced and profiled † | 9.4, 2.4 | 17% | 1,156, failed | | |
| | the same, traced, 5 processors per entry instead of 2 | 9.2, 2.1 | 13% | 1,122, failed | 5.3% | 55; 27, 23, 5 |
| | the same, 2 processors again † | 8.9, 2.3 | 8% | 934, failed | | |

One more run of that series at 200/s was void through an error of the benchmark's script. In the next four, two machines with entries lost about half of their cores or more:

| queries/s | build | steal: all, most | failed calls | p50, p99 ms | wait | CPU ms: all; coordinators, sites, store |
|---|---|---|---|---|---|---|
| 200 | scratch: rounds of 4.5 times the median queueing delay instead of 8 | 17.1, 4.5 | 0 | 512, 1,400 | 8.1% | 187; 75, 99, 13 |
| | aligned | 15.2, 4.7 | 1 | 601, 1,644 | 13.9% | 162; 72, 77, 13 |
| | deff0468, one of the two also limited to 3 cores | 14.8, 4.1 | 0 | 694, 1,784 | 20.0% | 186; 77, 95, 14 |
| 1,000 | deff0468, traced and profiled | 17.2, 4.8 | 56% | failed | 21.8% | 54; 26, 24, 4 |

The aligned rounds save 16% of the CPU, and cost 13 to 20 ms at the median. Their p99 lies on both sides of e3a94b04's, so **no schedule was shown to shorten the p99.**

Wrong guess: that the entries were saturated on their two processors at 1,000/s. With five they failed 13% of the calls, between the 17% and the 8% of the runs with two, and the closing rule took 173 ms against 137.

## What stands in the way

**Every run misses its target:** a p99 of 250 ms at 200/s, and of 350 ms with 35 ms of CPU at 1,000/s. The limit is 165 ms. [Where the time goes](where-the-time-goes.md#the-table) has the phases.

- **The slowest machine.** A gather ends with the slowest of 15. The typical query took 1.4 times the limit with 8 cores stolen (e3a94b04), and 2.5 times with 22 (3ab9be79), while 51 and 45% of the cores were idle. No run had dedicated hosts, and 3ab9be79 had no quiet ones.
- **Over 1% of the queries wait for a late site,** 1.3% even in the quietest runs. The slowest 1% spend 0.9 to 1.0 s in that wait.
- **Rounds and retransmissions.** In the quietest traced run the last reply of a typical query waits 25 ms for a round and 19 for a retransmission, beside 96 on the wire. Computing and syncs at that site take under 1 ms.
- **At 1,000/s, the queues between entry and relay.** They hold the first 90% of the replies for 78 to 103 ms while a third of the cores are idle. In the run with 8% of failures the one thread of each machine's tunnel used 58 to 86% of a core, beside the steal time.
  That is the likely cause, but it is unproven: no run had a network without tunnels.
- **CPU.** A query takes 168 to 175 ms at 200/s against a limit of 53, and 51 to 55 ms at 1,000/s against 18. Sites and coordinators use over 90% of it.
- **The store's traffic.** The connections from the coordinators to the store carried about 1 million data segments each way in about 65 s, including the start. The cause was not examined.
