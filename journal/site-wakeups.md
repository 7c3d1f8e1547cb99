# Wake-ups of a mostly idle site

## Problem

A replay takes 0.6 µs, yet a site process used 485 to 622 µs of CPU per ask in a cold burst at 200 queries/s. `perf` put 43% in context
switches, and a third of the total under the Go runtime's monitor thread. Every ordinary system call wakes that thread from idle, and
it then polls with 20 µs sleeps, which are expensive in a virtual machine.

## Options

12 sites at 80 ms, three alternating runs, on a busy 32-core machine. CPU per ask at a site; compare only within a row.

| change | without | with |
|---|---|---|
| socket reads and writes as raw system calls | 583, 622, 485 µs | 514, 475, 433 µs |
| 1 ms of timer slack, on top of raw calls | 365, 409, 379 µs | 265, 274, 334 µs |
| raw calls, on top of timer slack | 284, 298, 351 µs | 265, 274, 334 µs |

Raw calls also took about 15% from coordinators and 19% from store nodes. At 2,000 queries/s they first seemed to halve a site's CPU
(126 to 145 µs, down to 53 to 79), but the figure varied as much with the machine's other load.

With raw calls the monitor still had a third of the profile, because each fsync wakes it: about 17 polls a commit. Timer slack
lengthens those sleeps.

## Cold memory

The goal was to halve a site's CPU at 5,000 queries/s. **It fell by 12%**, while the [wait of a first release](budget-ledger.md#a-cheaper-commit) halved.

Four cores cannot run coordinators at that rate, so a temporary patch made the relay send seven further asks, from the same synthetic traffic,
with each query: 50 sites at 625 queries/s. The host was contended, and some runs of each build lost queries to overload. Medians of three
alternating 10 s runs from a cold start, in µs per second and site, by `perf`:

| part | before | after |
|---|---|---|
| 1,150 cache misses | 5,220 | 3,710 |
| 5,000 probes | 1,670 | 610 |
| 440 charges | 1,750 | 780 |
| the rest of an ask: audit record, counters, queueing | 2,160 | 1,760 |
| commits (13, then 21) and the runtime's monitor thread | 3,710 | 4,980 |
| reading, writing, polling and scheduling | 4,570 | 4,670 |
| all, with what is not listed | 19,640 | 17,370 |

`BenchmarkColdBatches` leaves out network and disk. Each change is added to those above it; three alternating runs, in ns per ask:

| change | runs |
|---|---|
| none | 1,568, 1,651, 1,961 |
| a miss allocates nothing, takes the catalog bound from the index, and skips the table of tallies for narrow profiles | 1,208, 1,322, 1,502 |
| asks are answered 32 at a time, after a prefetch of their slots and entries, with one clock reading | 1,187, 1,207, 1,249 |
| first releases and commits reuse their buffers | 1,110, 905, 987 |

| rejected | result |
|---|---|
| flushing the audit log during a batch instead of on its timer ("Flush the audit log during a batch of asks") | 10,960 against 10,938 µs/s at 1,200 queries/s, one run each |
| overlapped loads in the index ("Overlap the cache misses of Match and findList") | 977, 1,118, 1,194 against 1,037, 1,194, 950 ns. One profile had suggested a gain |
| 5 ms of timer slack | a fifth fewer context switches, but 1.55, 1.48, 1.41 against 1.61, 1.41, 1.56 ms per 400 asks |

Wrong guess: most misses end in an abstention, so an early one would save most of their cost. Abstentions are 16% of all asks, and
38 to 52% of misses are first releases.

More than half of what is left is paid per wake-up or commit, not per ask. A site makes about 85 socket writes a second for 25 batches: its second
stream, heartbeats and injected stalls each wake it. A miss still takes 3.2 µs, most of it in about a dozen dependent loads. Resolving a batch's
misses in stages would overlap those, for an estimated 10 to 15% of the total.

## Memory during a withdrawal

A 200,000-patient site serves in 64 MB, and rebuilds its evidence version for a withdrawal. Peak resident memory after each of three withdrawals in a row:

| | MB | seconds |
|---|---|---|
| before | 299, 310, 314 | 3.6 to 4.4 |
| the serving version as input, instead of a second copy | 311, 313, 313 | 4.2 to 4.3 |
| `GOGC=20` during the rebuild | 226, 232, 232 | 3.7 to 5.4 |
| both | 202, 205, 206 | 4.4 to 4.8 |

The second copy was the first suspect, and removing it alone changed nothing: the peak is set by where the last collection happens to fall.

## Restart and the read before a stream attaches

Each new stream reads the budget register before it gets asks, to detect a memory snapshot. Placed after the registration, those reads raised the restart of a
200,000-patient site in 3 regions at 80 ms from 1.53 to 1.58 s to 1.79 to 1.90 s. Started as soon as the budget is acquired, they overlap it: 1.52 to 1.64 s.
