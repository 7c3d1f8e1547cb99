# The field layout at network version 5

## Question

The [field layout](field-layout.md) last ran before the fourth release. A slow disk then failed 7% of the calls, and no run on separate machines has compared the answers of a region's outage with the case files.
One machine loses no packet, and gives all sites one disk. With the usual cohorts, do 1% packet loss, a slow disk or an outage now fail calls, or save a needless escalation?

## Method

Commit 749dad4c, on the earlier layout with store machines of 4 cores. Nine loads of 25 s at 200 queries/s ran on one network, in the order of the table, with a new seed each. Only the first was cold.
The loss applies to what each machine sends, also the clients'. Every answer was read again and over 2% were recomputed, without a violation. *Steal* is the most cores that one machine lost to its host.

| condition | failed calls of 5,000 | p50, p99 ms | queries that waited | CPU ms | steal |
|---|---|---|---|---|---|
| slow disk | 777 | 259, miss | 22% | 95 | 3.0 |
| no loss | 0 | 209, 732 | 7.1% | 57 | 4.1 |
| 1% loss | 0 | 218, 593 | 5.7% | 64 | 2.9 |
| slow disk | 496 | 218, miss | 9.9% | 86 | 2.7 |
| no loss | 0 | 187, 335 | 1.8% | 61 | 2.7 |
| 1% loss | 0 | 225, 588 | 7.5% | 66 | 2.8 |
| slow disk | 341 | 227, miss | 12% | 81 | 4.5 |
| no loss | 0 | 207, 395 | 2.2% | 59 | 3.6 |
| 1% loss | 361 | 392, miss | 26% | 80 | 4.3 |

A further cold load of 30 s without loss had no failed call, and 191 and 331 ms, at a steal of 2.8.

The last load had the case files. Both coordinators and the sites of one region were killed after 10 of its 40 s. None of 8,000 calls failed, and none escalated needlessly. The p50 was 193 ms and the p99 2,059 ms; 8.8% of the queries waited.

## Result

- **The slow disk still fails 7 to 16% of the calls,** all with 503. It is no better than before the fourth release.
- **Packet loss fails calls only beside a starved machine.** In that run a coordinators' machine lost over half of its cores.
- **The latencies are above the earlier ones, and say little about the build.** Those runs had the quietest 16 of 27 machines, with a steal of 0.3 to 2.1 without loss. No other release ran here.
- The nine loads had no case files, so they do not show whether an escalation was needless.

Wrong guess: that each machine could return to its template on its own between two runs. Sites that had not stopped yet still held receipts of the later history, and the API was suspended, as after any rollback.
