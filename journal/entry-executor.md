# One owner of the entry's state

## Problem

With 2,000 sites on separate machines, the entries refused queries from 1,280 to 1,660 a second while half of their cores were idle.
Their mutex was contended up to 81% of the time, with 79 waiters, although only 18% of the CPU was spent under it.
A query takes it once for each of over 100 responses. Once a waiter is 1 ms old, Go hands the mutex to that goroutine,
which must first get a processor behind decisions of several milliseconds each. The machine is idle meanwhile.

## Options

`BenchmarkEntry` has 2,000 sites and modelled relays. It ran with `GOGC=250 -cpu 4 -benchtime 1500x` on five cores of a busy AMD EPYC machine. The variants alternated three times.

| variant | 500/s: failed of 1,500 | p50 ms | CPU ms per answer | 300/s: p50 ms; CPU ms | 100/s: p50 ms; CPU ms |
|---|---|---|---|---|---|
| the mutex | 435, 85, 504 | 746, 317, 762 | 7.8 to 8.8 | 214 to 218; 8.5 to 8.7 | 210; 9.8 to 10.3 |
| a queue; the caller that holds the machine runs one batch, and a new goroutine the rest | 7, 6, 3 | 232, 238, 247 | 6.9 to 7.6 | 213 to 214; 7.9 to 8.5 | 209 to 211; 9.0 to 9.8 |
| **a queue; a new goroutine runs all queued steps** | 10, 5, 5 | 254, 242, 242 | 7.1 to 7.8 | 213 to 216; 7.9 to 8.6 | 209 to 211; 8.5 to 10.0 |

At 500/s the four processors are about 90% busy, so the processors now end the capacity. In both queues a connection's reader copies its message and continues,
which costs 230 more allocations and 70 KB per query.

The two queues are equal within the noise. The second is kept, because no caller runs another's step: an HTTP handler, which recovers from a panic, cannot leave the machine without an owner.

Not built:

- **A permanent goroutine.** Every step of an idle entry would cost two wake-ups, and at the peak those are most of the CPU.
- **Shards.** The relays' state and the admission are shared by all queries, and the steps take under a fifth of the CPU.

With 400 sites, five entries of four processors and 3,500 queries/s on 32 cores, the mutex failed 160 calls in one run, and the queue 13 and 234 in two. That decides nothing: all cores were busy.
The queue has not run on separate machines. A prototype, in which the readers still waited, had lowered the failures at 1,500/s there from 15% to 1.4%.
