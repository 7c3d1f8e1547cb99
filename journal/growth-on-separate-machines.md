# 2,000 sites on separate machines

## Question

On one machine of 32 cores, 2,000 sites share one disk, which saturates near 6,000 syncs a second, and the store's saves queue behind the ledgers' ([figures](node-size.md#the-shared-disk)).
Even without a disk the processors are nearly full. So that machine cannot show what a query waits for when each group of regions has its own processors, disks and links,
nor whether a region's failure at that size fails a query.

## Layout

Fifteen virtual machines of 8 AMD EPYC cores form five groups of three on a ring, with 20 ms within a group, 40 ms between neighbours and 80 ms otherwise. The MTU is 60,000 bytes.
A sixteenth runs the clients, without added delay. Each group has 20 consecutive regions and one store node. The network adds the delays, and a site never shares a machine with its coordinators.

    oncopool cluster plan --sites 2000 --regions 100 --max-cases 20000 --requesters 20000 --stall-probability 0.01 --offline-share 0.02 --hosts ... --client-hosts ... --assign ...
    oncopool cluster pause --pause-share 0.01 --duration 40s --seed 7 --start-at T     # on each machine
    oncopool load --pause-share 0.01 --burst-share 0.2 --duration 40s --seed 7 --start-at T --check-sample 0.02 --check-sites 2

The cohorts are a tenth of the usual size. Without `--assign`, the hosts take the regions in turn, which puts the regions of all five store nodes, and so five entries, on one machine.

**The hosts were shared, and traffic passes through one thread in user space on each.** Most machines lost up to 2 cores to steal time, and a gather ends with the slowest of all 15.
Each row is one run, so the table shows no difference below about 80 ms of p50.

## Runs

*Grouped* puts a group's 40 coordinators and its store node on one machine. *Spread* divides them among all three. Each start took under 70 s with the imports.
Every answer was re-read, and 2% or more were recomputed; no check found a violation.

| build | placement, processors per coordinator | rate | p50, p99 ms | misses | mean gather, wait, save ms | CPU ms: coordinators, sites, store | most steal, cores |
|---|---|---|---|---|---|---|---|
| b7164de4 | grouped, 1 | 200, cold | 253, 422 | 0 of 8,000 | 138, 17, 50 | 55, 106, 8 | 2.3 |
| | with two failed regions | 200 | 332, 1,154 | 0 of 12,000 | 180, 21, 71 | 146 in all | not sampled |
| | | 1,000 | 1,769, miss | 5,342 of 15,000 | 381, 9, 90 | 22, 22, 3 | 2.0 |
| a508ac91 | grouped, 2 | 200, cold | 335, 606 | 0 | 221, 5, 53 | 68, 103, 10 | 4.9 |
| | two machines replaced | 200, cold | 305, 699 | 0 | 187, 3, 60 | 68, 99, 10 | 2.3 |
| | spread, 2 | 200, cold | 264, 378 | 1 | 152, 4, 47 | 71, 84, 10 | 1.7 |
| | | 1,000 | 645, miss | 850 of 20,000 | 338, 2, 72 | 28, 21, 4 | 2.8 |

The targets are a p99 of 250 ms at 200/s, and of 350 ms with 35 ms of CPU at 1,000/s. **Both are missed.** Commit af72ff6 had 238 and 386 ms at 200/s, and failed 36% at 1,000/s, on other hosts.

In the run with failures, a region with its sites, an entry and a store node was killed for 12 s, and another was paused for 12 s. No call failed or took over 2.2 s.
The p99 of windows of 2 s was 420 to 1,670 ms before, during and after them, so the run cannot show the target of 300 ms. `status` took 0.35 to 0.5 s at the idle network.

## What the runs show

- **The disks no longer limit.** A save takes 47 to 60 ms at 200/s, against over 600 on one machine.
- **Packets do.** At 200/s the spread machines together send about 650,000 TCP segments a second, which is 3,300 for each query, and their tunnels use 60 to 80% of their thread. No machine is over half busy.
  In the grouped layout a site gets 72 segments a second, and about half of a coordinator machine's traffic is not with sites: about 8 segments for each relay and query.
- **A relay's timeout left out its round,** so 48% of the queries counted as waiting. a508ac91 brought that to 0.4%, but the gather grew by about as much as the wait fell, and the segments stayed.
  Wrong guess: that those hedges were the 8 segments.
- With a second processor each, the coordinators used about a quarter more CPU. The build changed too, so the cause is not isolated.

That suggested cutting segments: one response per relay and round in place of one per status, and fewer wakeups of a site than 25 a second.

## With cohorts of the usual size

The runs above had small cohorts, and preceded the direct ledger writes and the responses that late replies share. The question is what the two rates and a region's failure cost without that easing.

The layout is the spread one, with `--unpinned`, one processor per coordinator and no `--max-cases`. The 15 machines were the quietest of 25 in a probe of 20 s.
The imports took 154 to 248 s, and the first start 2 minutes, mostly for the catalogs. Each run starts a copy of that state, which is ready in 24 s. A machine used 13 to 16 GB.

The check re-read every answer and recomputed a sample from its packets, without a violation. It had no case files, because comparing with them would have taken about 9 minutes per run.
It then counts every escalation that a missing site could change as needless: 2.1 to 2.5% at 200/s. That is only an upper bound. With 400 sites it is 2.2% too, where runs with case files found none. The latencies count only errors as misses.

| build | rate, duration, seed | p50, p99 ms | failed calls | mean forwarding, gather, wait, save ms | CPU ms | steal: most, all machines |
|---|---|---|---|---|---|---|
| 3920b55c | 200, 40 s, 7 | 288, 717 | 0 of 8,000 | 14, 221, 5, 52 | 180 | 1.7, 14.5 |
| 5b0c3676 | 200, 30 s, 1; check aborted | 789, 2,078 | 5 of 6,000 | | | 5.4, 24.5 |
| | 200, 40 s, 2 | 293, 545 | 0 of 8,000 | 13, 223, 5, 49 | 173 | 3.1, 10.4 |
| 3920b55c | 1,000, 20 s, 7; not checked | 1,009, miss | 3,486 of 20,000 | | | 3.5, 14.0 |
| | 1,000, 20 s, 1 | 1,197, miss | 4,394 of 20,000 | 35, 506, 3, 89 | 57 | 3.9, 16.6 |
| | 200, 44 s, 1, a region fails | 351, 2,048 | 15 of 8,800 | 19, 311, 18, 66 | 180 | 3.2, 14.7 |
| 5b0c3676 | 200, 40 s, 3, a region fails; not cold | 344, 2,152 | 1 of 8,000 | 22, 304, 28, 63 | 171 | 3.5, 11.7 |

Here the gather includes the overlapping read of the store, which the first table omits. *Forwarding* is the request phase, which has the hop to the entry.

- **200/s misses 250 ms already at the median.** The machines are 40% busy, and under 1% of the queries of the second clean run waited for a late site. The gather takes 220 ms against 100 on the wire.
  The likely cause is the rounds, which lengthen with the queueing delay that steal time causes, at the slowest of 15 machines. No trace confirmed that.
  The interfaces carried 1,300 packets and 660 KB per query. The 3,300 segments above [included the tunnels' own](field-layout.md#the-first-runs).
- **1,000/s fails 17 to 22%,** and costs 57 ms of CPU against 35. Half of the answered queries had been sent more than once. One machine lost 3.5 to 3.9 cores in both runs, and the second run's first 503 named a site behind its relays.
  The earlier 4% had small cohorts, two processors per coordinator and less steal, so the runs do not show which matters.
- **A region's failure.** Its 20 sites, both coordinators and a store node were killed after 10 s, and started 14 s later. While they were down, the p50 of 2 s was 285 to 416 ms.
  The return was worse: 950 to 1,760 ms for 4 s, with the only calls over 3 s. Those 20 sites loaded their evidence on the machine with the most steal, beside 120 live ones.
  **The failure targets are missed.**
