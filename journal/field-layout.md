# The field layout at network version 4

## Question

One machine adds the delays in the processes, loses no packet, and gives every node the same disk. It cannot show what a query waits for when real TCP connections
carry segments of 1,500 bytes, lose 1% of them, or when only a fifth of the sites have a slow disk. The [adaptive second path](adaptive-paths.md) has met loss only in the simulation,
which has no congestion window. The targets are a p99 of 220, 250 and 400 ms. Commit af72ff6 [had](field-measurements.md) 284, 474 and 1,229 ms.

## Method

Each of five groups has a virtual machine of 8 AMD EPYC cores for 12 coordinators, one of 8 for about 80 sites, and one of 4 or 8 for a store node. The cohorts have the usual size.
Loss applies in each direction between all of these, and not to the clients. Each run starts a copy of the cluster as it was before any query, and lasts 30 s at 200 queries/s.
An instrumented build logged each gather's phases and responses. Its file and the load's report give the figures below.

**The hosts were oversubscribed.** The 16 machines together lost 8 to 19 cores to steal time, while they used about 28. A machine's share changed from minute to minute,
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
