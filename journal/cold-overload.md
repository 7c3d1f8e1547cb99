# The collapse of a cold overload

## Problem

A burst above the capacity did not degrade, but collapsed. With 400 sites on 16 cores and 3,000 queries/s for 8 s, the sites were asked about 12,000 queries, and 958 were answered in time.
With 104 sites on 8 cores, three times the capacity did not collapse. The initial credit was per entry, so 60 entries admitted several seconds of work where 16 admitted half a second.

## Causes

The first three follow from the code and the phases of the answered queries. The shares are of the coordinators' CPU in a collapse.

| cause | change |
|---|---|
| The window took its first latency, of 2 s, for the unloaded one, and changed once per latency. It therefore hardly shrank. | As soon as a query is overdue, the credit falls to the number of queries that completed in the last 600 ms. Busy entries also share one initial budget. |
| A query that timed out was no sample, and one that lacked up to half of its sites returned its credit. | Both count as load. |
| The queue for credit never drained, and added 200 ms or more to each attempt. A third attempt then ended after its client had left. | In an overload the queue holds an eighth of the credit. |
| A late query asked other relays for bounds that its own relay was about to send: 7% at the entries, and up to 10% at the relays. | It waits for a relay that still responds. |
| Each coordinator built its rule tables in its first query: about 17 ms. | It builds them at its start. |

Wrong guesses: probes and witness calls took about 4%, and under 1% of the requests to sites were repeats. Fsyncs took 13% of the sites' CPU, and the cores were busy and not waiting for the disk.
At 1,000/s on those 16 cores they did wait for it about 13% of the time, and only 3,584 of 6,000 queries were answered. The old build was not run there.

## Each change by itself

`TestOverloadKeepsGoodputAndLatency` puts 60 entries before one queue, at three times its capacity, with retries after 1 s. Each row adds to the one above.
Cells give the share of the capacity that is answered in time, and the median and longest admitted attempt in ms.

| admission | capacity 1,500/s | 6,000/s |
|---|---|---|
| before | 0.76, 1,104, 3,000 | 0.89, 1,183, 1,555 |
| shared initial budget, short queue | 0.98, 635, 2,240 | 1.00, 688, 1,195 |
| credit limited to the throughput (kept) | 1.00, 612, 1,763 | 1.00, 605, 1,049 |

The model misled us: on the cluster, the second row answered only 132 of 24,000 queries. Processors serve all queries at once and not in order, so all of them are late together.
With all changes the cluster answered 5,304. Ending an epoch after four slow queries gained little in the model, refused queries under a constant delay, and was dropped.

The decision took 30% of a coordinator's CPU with 104 sites. Reusing its draws and the clinical rules' results took `BenchmarkGather` from 850 to 923 µs down to 651 to 696, with the same bytes.
With 400 sites it now takes 16%. It still runs under the entry's mutex, which limits a coordinator with several processors.

## Result on 32 cores

400 sites, cold, 10 s, under the common conditions and with the generator on the same cores. The builds alternated: ed26499, and 7ee9f461, which precedes the
changes of paths, stragglers and the store. Cells count the queries that were answered within 3 s. The answers were not checked.

| load | before | after |
|---|---|---|
| 60,000 at 6,000/s, plain client | 34,799; 40,999; 33,528 | 43,930; 41,515; 34,195 |
| 150,000 at 15,000/s, retries after 100 ms | 3,444; 19,235; 1,355 | 35,447; 35,924; 8,377 |

In the last run the machine waited 72 CPU-seconds for its host, and the generator was 2.8 s late on average. Its admitted queries still took 0.6 s. In the other two it was 1.2 s late.

**Both targets are missed.** The capacity is about 4,200/s and not 6,000, at about 7 ms of CPU per answer. At 3.6 times that, the later seconds answered about 80% of it and not 90%.
The first second answers under 500 queries at any of these rates, and the next three about 3,000 each, so the first cut of the credit may be too deep.

## A wider throughput window

104 sites on 8 cores, one cold run of 8 s per cell. The last two rows include the changes of paths, stragglers and the store.

| build | answered of 20,000 at 2,500/s | of 48,000 at 6,000/s, retries after 100 ms |
|---|---|---|
| before, while profiled | 17,380 | 10,900 |
| completions of the last 600 ms (kept) | 19,779 | 16,142 |
| of the last 900 ms | 19,995 | 15,742 |

The wider window refuses less just at the capacity, and adds 100 ms in an overload. One run does not separate them. The change is one constant, so it has no commit.

## Longer write intervals

"Lengthen an overloaded entry's write interval" multiplied it by 2.5, and was reverted. At 15,000/s it answered 37,280 against 35,924, and 18,286 against 8,377 on the disturbed machine.
On 16 cores it answered 5,049 against 5,304, with three times the repeated requests. That decides nothing.

## Alternatives

104 sites on 8 cores, one cold run of 6 s per rate, at 7ee9f461. The product holds about twice the rate of NATS, and over three times that of gRPC.

| transport | p99 in ms, by queries/s |
|---|---|
| product | 368 at 1,500; 392 at 2,000 |
| NATS | 247 at 500; 418 at 1,000; failures at 1,500 |
| gRPC | 296 at 300; failures at 600 |
