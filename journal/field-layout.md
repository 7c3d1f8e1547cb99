# The field layout at network version 4

## Question

One machine adds the delays in the processes, loses no packet, and gives every node the same disk. It cannot show what a query waits for when real TCP connections
carry segments of 1,500 bytes, lose 1% of them, or when only a fifth of the sites have a slow disk. The [adaptive second path](adaptive-paths.md) has met loss only in the simulation,
which has no congestion window. The targets are a p99 of 220, 250 and 400 ms. Commit af72ff6 [had](field-measurements.md) 284, 474 and 1,229 ms.

## Method

Each of five groups has a virtual machine of 8 AMD EPYC cores for 12 coordinators, one of 8 for about 80 sites, and one of 4 or 8 for a store node. The cohorts have the usual size.
Loss applies in each direction between all of these, and not to the clients. Each run starts a copy of the cluster as it was before any query, and lasts 30 s at 200 queries/s.
An instrumented build logged each gather's phases and responses. Its file and the load's report give the figures below.

**The hosts were oversubscribed.** Before the final runs, the 16 machines together lost 8 to 19 cores to steal time, while they used about 28. A machine's share changed from minute to minute,
so choosing the quietest 16 of 28 helped little. A machine's packets pass through one thread in user space. Where a coordinator machine lost over 3 cores, that thread could not keep up, and the run measures the host.

## The first runs

Commit c100eccf. Only the first and third rows were checked, without a violation. The others count only errors as misses.

| condition | p50, p99 ms | misses | most steal of a coordinator machine, cores |
|---|---|---|---|
| no loss, each region pinned to its cores, 40 s | 238, 515 | 0 | 3.0 |
| no loss, `--unpinned` like all later runs | 200, 344 | 0 | 1.4 |
| 78 sites on a disk of 300 operations/s | 340, miss | 1,070 errors and 186 needless escalations of 6,000 | 2.0 |
| 1% loss | 580, miss | 1,772 errors | 4.1 |
| 1% loss, always two paths | 678, miss | 911 errors | 3.5 |
| the same with less slack | 408, miss | 191 errors | 2.6 |

- **The slow disk was a regression.** A ledger commit took 1.3 s, because the disk's 290 operations a second completed only about 49 commits. That led to [fewer disk operations](site-disk-operations.md).
- **One slow machine slows all.** Under loss, the first 14 s had a p50 of 250 ms. Then the responses of the machine with the most steal began to queue for over a second, and never recovered.
  The clients' hedges and retries made 9,500 gathers of 6,000 queries, each with 10 further requests to relays and 112 responses, against 0.4 and 45 without loss.
  The slow disk had the same amplification, with 141 responses.

Wrong guess: that a query's packets had grown by half since af72ff6. The kernel's TCP counters include the tunnel's own segments. The interfaces carried 644 packets per query without loss, and about 900 with it; af72ff6 had 858.

## Congestion at a few relays

A relay reports congestion if its median reply queues for 6 ms, and its region then got one path whatever the loss. Steal time alone causes that delay, so 9 to 20 of the 60 relays reported it.
Each such region turned a lost packet into a wait for a further request. An entry that sees losses now ignores the report unless most responses carry it, which is the saturated network that the report was [made for](adaptive-paths.md#wrong-guesses).

1% loss, alternating on the same machines, with the cheaper commits, and responses that late replies share, in both builds. No call failed, and the answers were not checked.

| seed | policy | p50, p99 ms | gather: p90, p97 ms | further requests per gather | steal of all machines, cores |
|---|---|---|---|---|---|
| 7 | any report | 208, 456 | 216, 321 | 1.14 | 13.6 |
| | **most reports** | 201, 427 | 176, 255 | 0.60 | 12.6 |
| 1 | any report | 255, 575 | 301, 404 | 1.71 | 14.8 |
| | **most reports** | 220, 506 | 219, 316 | 0.56 | 13.6 |
| 2 | any report | 231, 1,074 | 330, 594 | 2.12 | 14.7 |
| | **most reports** | 194, 665 | 224, 385 | 0.73 | 8.2 |

The new policy had less steal in every pair, so these differences are upper bounds of its gain. It costs 2 to 6% more packets under loss.
Without loss it sent 34 requests per gather, against 35 before, and had a p50 and p99 of 194 and 380 ms. The run beside it collapsed, with up to 5.9 cores stolen from one machine.

**Not kept: less slack on two paths** (a quarter of the lead, and 5 ms more for the copy). It was meant to leave more time for a repair. It raised the packets per query from about 900 to 1,048 and 1,194.
One run had a p50 and p99 of 220 and 849 ms, and the other failed 74 queries.

## Final runs

Commit e5dbecdc without instrumentation, on the quietest 16 of 27 machines, all of 8 cores. The rows are in order, and the machine with the most steal was replaced after the third.
Every run re-read all answers and recomputed over 2%, without a violation. Only the runs marked ✓ had the case files, which tell whether an escalation was needless; none was.

| condition, seed | p50, p99 ms | failed calls | queries that waited | CPU ms | steal: most, all machines |
|---|---|---|---|---|---|
| no loss, 1 | 179, 272 | 0 | 1.8% | 63 | 2.1, 3.3 |
| no loss, 2 | 1,479, miss | 2,294 of 6,000 | 26% | 97 | 4.6 at coordinators, 7.4 |
| no loss, 7, 40 s ✓ | 1,113, miss | 2,111 of 8,000 | 27% | 93 | 4.8 at coordinators, 9.8 |
| no loss, 2 | 168, 258 | 0 | 0.9% | 61 | 0.3, 1.2 |
| no loss, 3 | 169, 234 | 0 | 0.9% | 60 | 0.4, 1.4 |
| no loss, 7 ✓ | 172, 275 | 0 | 1.2% | 62 | 0.6, 1.7 |
| slow disk, 7 ✓ | 242, miss | 426 of 6,000 | 31% | 124 | 0.4, 2.2 |
| 1% loss, 2 | 193, 412 | 0 | 2.7% | 79 | 1.8 at a store node, 3.7 |
| 1% loss, 7 ✓ | 205, 448 | 0 | 4.0% | 81 | 3.8 at a store node, 5.8 |

A third run with loss sent no query, because its client started before the coordinators. The third release was not run.

**All three targets are missed,** the first and the last on quiet hosts.

- **No loss.** Of the slowest 60 queries, 17 to 40 waited for a late site, and 13 to 33 had a slow save. The mean save is 45 ms, but that of the slowest 60 is 70 to 120.
  The [earlier suspect](field-measurements.md#what-the-slowest-queries-waited-for) for those saves is the congestion window. They were not traced again, and are the next thing to trace.
- **1% loss.** Of the slowest 60, 28 and 36 waited for a late site, 23 and 10 had a long first round, and 7 and 10 a slow save. Queries for common profiles, which seldom need one site, had a p99 of 412 ms in the checked run.
  The likely cause is a packet lost on both paths of one region, which costs TCP's timeout or a request to the backup region.
- **Slow disk.** The disk completed 286 operations a second, and a ledger commit took 740 ms. The cheaper commits ended the needless escalations and most errors, but af72ff6 had no error and a p99 of 1,229 ms.
  Rare profiles had a p50 of 2.5 s. 29% of the answered queries were sent more than once, and the packets per query rose from 600 to 1,430.
- **A starved coordinator machine** fails 26 to 38% of the queries. Its regions hold a fifth of the patients, and count as shed because they still respond. Hedges and further requests then add about 60% to the packets.
  A budget for hedges whose cause is the same at every entry was not built.
