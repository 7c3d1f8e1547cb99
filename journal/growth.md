# Growth to 2,000 sites, and more machines

## Problem

The goal is 2,000 sites in 100 regions at 1,000 queries/s with p99 of at most 500 ms, on separate machines. Until these runs, no
more than 400 sites had run together. On one machine those cost 19 cores at 1,000/s, which suggested 24 machines of 8 cores. That was wrong.

## Method

- Virtual machines with 8 AMD EPYC cores and 32 GiB. Their speeds can differ by a factor of 2. Traffic between them passes through
  a tunnel in user space, which uses their cores, with an MTU of 60,000 bytes.
- The machines form five groups on a ring, with 40 ms between neighbours and 80 ms between the others. The network adds this delay, not the
  product. Each group has one store node, and region *i* is in group *i* mod 5, so 40% of all pairs of regions are 80 ms apart.
- `cluster plan --max-region-rtt 80ms --stall-probability 0.01 --offline-share 0.02 --coordinator-procs 2`, and `--store-procs 6` with
  `--store-hosts`. Then the injected delay between regions was removed from each `node.toml`. The 20 ms between a coordinator and a site stayed.
- One to six machines without added delay run `load` at once, each with its own seed. A row gives the worst generator's p50 and p99;
  the p99 of all queries together is no higher. CPU is from `/proc` on every host, and leaves out the generators and the tunnel.
- Every saved answer was re-read. "Recomputed" counts those that were also verified from their packets. **No check found a violation.**
- Without case files the check counts an escalation as needless whenever a live site that may hold cases is missing, so that count is an upper bound.
- The runs of each layout are listed in order, on one cluster. Only the first has cold caches.

## 2,000 sites

| hosts | rate, seconds | p50, p99 ms | errors, needless | CPU ms per query | recomputed |
|---|---|---|---|---|---|
| 25, stores among them | 1,000, 30 | miss, miss | 23,315, 22 of 29,400 | 92 | 16,067 |
| | 1,000, 10 | 2,192, miss | 2,713, 17 | 84 | 24 |
| | 500, 10 | 311, 424 | 0, 0 | 103 | 0 |
| 25 + 5 for stores | 1,000, 20 | 2,116, miss | 157, 888 of 19,600 | 108 | 1,817 |
| | 700, 15 | 320, 440 | 0, 0 | 93 | 555 |
| | 600, 15 | 305, 409 | 0, 0 | 96 | 485 |
| 50 + 5 for stores | 1,000, 30 | 325, 459 | 0, 3 | 81 | all; 750 also against the case files |
| | 1,000, 30 | 298, 396 | 0, 0 | 75 | all |
| | 1,000, 30 | 299, 484 | 0, 0 | 71 | all |

In the two rows with "of", one more generator sent 20/s, and its comparison with the case files was abandoned. That comparison takes
267 s on 8 cores for the 116 million rows. The network was ready 33 s after its start on 25 hosts, with generation and imports.

1. **First failure.** Saves timed out. A store node's host received about 90 MB/s on top of its four regions' packets, and its tunnel dropped some.
   An answer is 111 KB encoded, and each of the 200 coordinators sees only 5 queries/s, so it probably knows few of the chunks that a node already holds.
   `cluster plan` gained `--store-hosts`. By itself that cut the errors from 79% to 0.8%.
2. **Second failure.** The guess that only the store was short was wrong: p50 stayed at 2.1 s. Each region host moved about 40,000 packets/s each way.
   Its tunnel's process used 91 to 96% of a core, and the busiest host 7 of 8 cores. A query costs one exchange with each of 100 relays, and with 40,000
   pairs of coordinators almost no write is shared. Overload also feeds itself, since late sites are asked through second relays: sites got
   about 5,700 asks per query, against 2,000 at 700/s.
3. **Twice the hosts** met the goal with no change to the product. The busiest then used 4 of 8 cores. Of the 147 to 166 busy cores, the product used 71 to 81.
   Counts between 25 and 50 hosts were not tried, nor a network without the tunnel.

The first 3 s of the cold run had a p99 of 442 to 535 ms. The third run's last 3 s had 690 ms at one generator, and its longest query took
1,091 ms; the cause was not found. The 3 possibly needless escalations were in the first 1.2 s, for rare variants of which no site had sent a packet.

## 100 and 400 sites

| sites, regions | hosts | rate, seconds | p50, p99 ms | errors, needless | CPU ms per query | recomputed |
|---|---|---|---|---|---|---|
| 100, 10 | 5, stores among them | 1,000, 30 | 287, 386 | 0, 0 | 7.8 | all, against the case files |
| 400, 30 | 5, stores among them | 1,000, 30 | 369, 922 | 0, 0 | 17.6 | all, against the case files |
| | | 2,000, 10 | 683, 1,324 | 0, 7 | 10.3 | 444 |
| | | 3,000, 10 | miss, miss | 16,982, 534 | 8.0 | 878 |
| | | 2,500, 10 | 1,561, miss | 341, 64 | 9.0 | 578 |
| | 5 + 5 for stores | 500, 10 | 299, 411 | 0, 2 | 32.3 | 122 |
| | | 1,000, 10 | 312, 501 | 0, 0 | 20.0 | 189 |
| | | 2,000, 10 | 1,466, miss | 904, 48 | 13.2 | 454 |
| | | 3,000, 10 | 2,837, miss | 14,192, 69 | 8.9 | 397 |
| | 10 + 5 | 1,000, 30 | 283, 380 | 0, 0 | 21.5 | all |
| | | 2,000, 10 | 310, 397 | 0, 0 | 13.6 | 384 |
| | | 3,000, 10 | 314, 405 | 0, 0 | 9.9 | 597 |
| | | 4,000, 10 | 311, 398 | 0, 0 | 8.0 | 771 |
| | | 5,000, 10 | 321, 415 | 0, 0 | 7.1 | 1,026 |
| | | 7,000, 10 | 366, 670 | 0, 8 | 5.9 | 1,401 |
| | | 9,000, 10 | 2,332, miss | 23,628, 399 | 5.8 | 1,857 |
| | 15 + 5 | 2,000, 10 | 335, 446 | 0, 4 | 15.1 | 407 |
| | | 5,000, 10 | 347, 457 | 0, 0 | 8.4 | 995 |
| | | 7,000, 10 | 331, 458 | 0, 0 | 6.5 | 1,422 |
| | | 9,000, 10 | 357, 735 | 0, 12 | 5.6 | 1,761 |
| | | 5,000, 30 | 306, 389 | 0, 0 | 7.3 | 29,721 |

The step from 5 to 10 hosts gains far more than twice. Most of the cost is per write and per wake-up, and paced connections stop adding
those at about 2,000/s: on 10 hosts the product used 21 cores at 1,000/s, 27 at 2,000/s and 36 at 5,000/s. Five hosts cannot pay the fixed part.

| sites, at 1,000/s | CPU ms per query: sites, coordinators, stores | mean RSS in MB: coordinator, store node |
|---|---|---|
| 100 | 1.7, 4.0, 2.1 | 57, 181 |
| 400 | 6.2, 11.1, 4.1 | 105, 369 |
| 2,000, first run | 31.5, 44.3, 5.4 | 321, 953 |

CPU grows by about 38 µs per site and query, and a coordinator by about 0.14 MB per site. Under overload one reached 650 MB.

## Not done in these runs

- Overload at 2,000 sites degrades sharply: 25 hosts served 700/s at p99 440 ms, and 1,000/s at p50 2.1 s with up to 4.5% needless escalations.
  An entry admits 48 queries at first, and each of 200 has only about 2 open at the goal's rate, so admission probably reacts late.
- Fewer packets would need fewer entries, or a tier between the entry and the relays. Fewer bytes to the store would need hashes to be
  sent before chunks, which costs a new profile one more round trip. Neither was built.

## Second measurement, after relay rounds

Relay rounds, batching at 60 ms and a cheaper store changed the query path, so commit `39cc0ad` was measured with the same method. The differences:
every layout has five hosts for the store, the plans have `--unpinned` because the tunnel keeps a core busy, and up to nine generators ran.
Up to three layouts ran at the same time, on separate hosts. The machines were not those of the first measurement, and the two versions did not alternate,
so a difference of 20% means little. **No check found a violation.** The first row of each cluster is cold.

| sites, hosts | rate, seconds | p50, p99 ms | errors, needless | CPU ms per query | recomputed |
|---|---|---|---|---|---|
| 2,000, 50 | 1,000, 30 | 327, 411 | 0, 0 | 76.7 | all |
| | 1,000, 30 | 313, 388 | 0, 0 | 64.5 | all |
| | 1,000, 30 | 315, 442 | 0, 0 | 62.1 | all |
| 2,000, 25 | 1,000, 30 | 428, 992 | 0, 32 | 70.9 | all; 750 also against the case files |
| | 1,000, 30 | 321, 437 | 0, 0 | 59.4 | 3,051 |
| | 1,000, 30 | 315, 394 | 0, 0 | 55.0 | 2,876 |
| | 1,500, 10 | 342, 514 | 0, 2 | 41.8 | 318 |
| 100, 5 | 1,000, 30 | 306, 610 | 0, 0 | 7.0 | all, against the case files |
| | 1,000, 30 | 292, 372 | 0, 0 | 6.7 | 3,118 |
| | 1,000, 30 | 281, 372 | 0, 0 | 6.3 | 3,054 |
| 400, 5 | 1,000, 10 | 308, 450 | 0, 0 | 19.3 | 198 |
| | 2,000, 10 | 366, 517 | 0, 5 | 10.1 | 417 |
| | 3,000, 10 | 574, 1,134 | 0, 93 | 7.8 | 698 |
| | 1,500, 10 | 341, 496 | 0, 6 | 11.9 | 305 |
| 400, 10 | 1,000, 30 | 292, 368 | 0, 0 | 19.0 | all, against the case files |
| | 1,000, 30 | 304, 383 | 0, 0 | 17.9 | 3,040 |
| | 1,000, 30 | 283, 364 | 0, 0 | 17.3 | 3,039 |
| | 3,000, 10 | 318, 391 | 0, 0 | 7.2 | 590 |
| | 5,000, 10 | 328, 401 | 0, 1 | 5.4 | 1,016 |
| | 7,000, 10 | 334, 410 | 0, 0 | 4.6 | 1,408 |
| | 9,000, 10 | 355, 467 | 0, 1 | 4.2 | 1,821 |
| 400, 10, a new cluster | 5,000, 10 | 342, 481 | 0, 0 | 6.1 | 1,028 |
| | 9,000, 10 | 353, 466 | 0, 4 | 4.2 | 1,933 |
| | 12,000, 10 | 1,085, miss | 35,880, 412 | 4.5 | 2,088 |
| 400, 15 | 2,000, 10 | 329, 399 | 0, 1 | 11.5 | 424 |
| | 9,000, 10 | 334, 412 | 0, 0 | 4.5 | 1,847 |
| | 12,000, 10 | 344, 431 | 0, 2 | 3.9 | 2,306 |
| | 15,000, 10 | 350, 455 | 0, 1 | 3.5 | 3,017 |
| | 18,000, 10 | 377, 497 | 0, 11 | 3.3 | 3,562 |

| sites, hosts; third run at 1,000/s | CPU ms per query: sites, coordinators, stores | mean RSS in MB: coordinator, store node |
|---|---|---|
| 100, 5 | 1.0, 3.3, 2.0 | 62, 243 |
| 400, 10 | 4.3, 10.6, 2.4 | 111, 378 |
| 2,000, 50 | 20.6, 37.2, 4.3 | 356, 1,174 |

- **25 hosts now hold 2,000 sites when warm**, where p50 had been 2.1 s. The guess was that they would still be marginal, and from a cold start they are:
  the windows of 3 s had a p99 of up to 1,375 ms, and stayed above 500 ms for 24 s. Sites got about 2,300 asks per query in that run, against 5,700 in the
  earlier overload and 1,980 when warm. The busiest host used 5.3 of 8 cores. Which resource ran short was not traced.
- **The gain is at high rates.** At 1,000/s, CPU per query fell by only 5 to 15% on the same layouts. With 400 sites on 10 hosts, the product uses
  17 to 19 cores at 1,000/s, 22 at 3,000/s and 38 at 9,000/s, a rate at which it had collapsed. The limit of 15 hosts was not reached, but the last second
  at 18,000/s had a p99 of 525 ms, so a longer run might fail.
- **The cold run of 100 sites missed 500 ms.** Only its first 3 s were slow (762 ms). Its one generator sent up to 313 ms late, against at most 28 ms
  in every other run, and latency counts from the scheduled time. The cause of that lag was not found, and the cold run was not repeated.
- The third run on 50 hosts had a p99 of 454 to 548 ms in its first 3 s, although it was warm. The cause was not found.
- **Overload still saves needless escalations**: at most 412 of 120,000 queries at 12,000/s, and 93 of 30,000 on five hosts at 3,000/s, where no query got an error.
  These counts are upper bounds, since those runs had no case files.

## Third measurement, after the rules for saturated relays

The 412 possibly needless escalations at 12,000/s needed an exact count, and [saturation.md](saturation.md) and more frequent audit syncs had changed the query path.
Commit `cf78333` was measured as in the second measurement, with six generators and plan seeds 71 and 72. The machines were again new, and the versions did not alternate.
CPU and steal time cover the run and one more second, on the regions' and the store's hosts. **No check found a violation.** The first row of each cluster is cold.

| sites, hosts | rate, seconds | load seeds | p50, p99 ms | errors, needless | CPU ms per query | steal %: mean, worst host | recomputed |
|---|---|---|---|---|---|---|---|
| 400, 10, with case files | 5,000, 10 | 7115 to 7120 | 340, 429 | 0, 0 | 6.4 | 1.7, 6 | 996 |
| | 12,000, 10 | 7215 to 7220 | 620, miss | 19,101, 0 | 4.1 | 1.8, 10 | 2,437 |
| | 12,000, 10 | 7315 to 7320 | 554, 911 | 1, 0 | 4.1 | 3.3, 18 | 2,678 |
| | 18,000, 10 | 7415 to 7420 | miss, miss | 94,681, 0 | 2.8 | 4.6, 22 | 2,206 |
| 2,000, 25, without | 1,000, 30 | 7515 to 7520 | 377, 1,113 | 0, at most 31 | 77.1 | 5.4, 20 | all |
| | 1,000, 30 | 7615 to 7620 | 341, 496 | 0, at most 3 | 64.4 | 5.8, 21 | 3,021 |
| | 1,000, 30 | 7715 to 7720 | 331, 433 | 0, 0 | 60.0 | 5.6, 19 | 2,932 |

- **Overload saved no needless escalation.** The check examines every candidate besides its 2% sample, so the last column implies about 420, 280 and 500 candidates.
  That is close to the earlier 412: the bound did not fall, but the case files show that the late sites would have prevented none of them.
- The second run at 12,000/s hardly overloaded the cluster, so 18,000/s was added. Every error was a 503, and the longest wait was 3.25 s. At 18,000/s,
  85,319 queries were answered, 29% fewer than in the better run at 12,000/s, and 168 more were saved although their client got 503.
- **2,000 sites on 25 hosts still miss 500 ms from a cold start.** The worst generator's p99 by 3 s was: a miss, 1,293, 831, 633, 665, 510, 476, 441, 461 and 503 ms.
  The second run had two windows above 500 ms (601 and 669), and the third none. The busiest host used 5.0 of 8 cores.
- Of the 34 possibly needless escalations, 21 were read. All closed as `stable` with `too_few_sites` and `too_few_patients`, and in each the included sites and the
  late sites that may hold cases were at most two together. They are probably not needless, but the case files were not compared.
- **Steal time does not explain the cold run.** The guess was the first use of a new machine's memory. But steal was as high in the warm runs, and below the mean in
  the cold run's first 3 s. Ten of the 25 hosts and the store's had already run the 400 sites, and the host with the most steal was one of those ten.
- CPU per query at 2,000 sites is 8 to 9% higher than in the second measurement, and warm p99 is 39 and 59 ms higher. These runs cannot tell whether the code or the machines caused that.

## History at 2,000 sites

`BenchmarkStoreHistory -history-sites 2000` on 12 cores of a shared machine, before and after the fixes to the store's retry and to the copying of deltas
(`dependency-audit.md`). Its last probe ended in every run.

| commit | answers | disk per answer and node | re-read p99 ms | catch-up s | save p99 ms: before the catch-up, during it (maximum) |
|---|---|---|---|---|---|
| `20fd81f` | 150,000 | 4.6 KB | 120 | 22 | 116, 174 (297) |
| `20fd81f` | 1 million | 3.5 KB | 125 | 237 | 115, 127 (302) |
| `39cc0ad` | 150,000 | 4.6 KB | 122 | 31 | 117, 140 (298) |
| `39cc0ad` | 1 million | 3.5 KB | 124 | 291 | 115, 125 (296) |

The median save stays at 101 to 103 ms during a catch-up. The maximum is probably the two extra round trips of the saves in flight when the node takes its new
incarnation, which weigh more in the p99 of a short catch-up; this was not traced. Catch-up copies 30 to 40% fewer answers per second at 1 million than at 150,000,
so a projection from its rate is a lower bound. It took 23 and 41% longer at the later commit; single runs cannot tell whether the fixes or the machine caused that.
