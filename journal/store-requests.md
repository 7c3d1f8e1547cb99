# Store requests per answer

**Problem.** At 200 queries/s the five store nodes took 6 to 7 ms of CPU per query, against under 1 ms at 2,000/s. Each of 60 coordinators sends
three queries a second, so nothing is batched, and every message wakes a node. A profile had 20% in the write-ahead log, 24% in the scheduler and its monitor thread,
13% in reply writes and 13% in the acceptor.

**Result.** Requests fell by nearly half and CPU by about a quarter. The roofline of 1 ms is missed.

## Requests

Requests that all nodes together received per query, counted by key prefix. The first column is from 400 sites and 60 coordinators on 16 saturated cores,
where hedges and timing records are more frequent than usual.

| purpose | before | after | change |
|---|---|---|---|
| directory: the roster of each query, and polls | 11.1 | 6.4 | tokens and quota use the roster's read, and a query's read replaces the poll |
| Recent register: read, prepare, accept | 9.1 | 0.2 | only repeats write it, since an index entry already lists each new answer |
| answer: prepare | 6.2 | 5.4 | none; fewer hedges |
| answer: accept and its copies | 7.4 | 6.6 | copies were still sent in this run; see below |
| timing records | 5.3 | 4.2 | none |
| budget reservations, in a cold network | 4.0 | 3.6 | none |
| chunk bases | 1.0 | 0.9 | none |
| quota | 0.8 | 0.7 | none |
| fsyncs | 6.5 | 5.0 | |

Each write was also followed by a message to five nodes that its ballot was chosen. It now travels with the next request.

## CPU

That cluster's median was over 400 ms, so its CPU times (5.9 and 6.1 ms, the second under a profiler) show nothing. These runs are a scale model on two cores:
10 coordinators, 15 sites and 33 queries/s for 13 s, so each coordinator has the peak's rate. The store's idle cost is a third of each figure. Each row adds one change.

| change | store CPU, ms per query | write calls per query |
|---|---|---|
| start | 7.8, 8.2, 8.1 | 43, 47, 43 |
| no Recent register for new answers | 7.1 | 37 |
| one directory poll | 6.6 | 31 |
| chosen ballots with the next request | 6.1, 6.8, 6.6, 7.0 | 34, 32, 31 |
| one wake-up for all pulls, and no poll of the membership | 6.2 | 35 |
| copies only on a lossy path | 5.6, 6.4 | 29, 28 |
| not the default: the fourth row with `max_procs = 1` instead of 2 | 5.2, 5.4, 6.0 | 25, 27 |

Runs vary by 10%, and the write counts by 20% with the bursts in their window. So the fourth to sixth rows show no gain by themselves.
Side by side, the single wake-up took an idle store from 68, 69 and 82 to 60, 57 and 63 ms/s. The mean save stayed at 43 to 47 ms, apart from one run with 67 ms.

One processor stays a setting: a node needs most of a core at 6,000 answers/s, and a flush would delay votes.

`BenchmarkWrites` at 6,000/s had no error in three runs, with 0.96 to 0.99 ms of CPU per write for nodes and clients together. On eight cores and a shared disk,
and with a floor of 80 ms, the median save took 171 to 175 ms and the p99 554, 673 and 765 ms.

## Wrong guesses

- The first test for a lossy path was TCP's count of retransmissions, and it removed no copy. On this machine 614,591 of 615,659 retransmissions were
  loss probes that the peer reported as duplicates. Without those, accepts fell from 1.4 to 1.0 for each prepare. The gain of copies under real loss was not measured again.
- The idle cost was expected to follow the number of coordinators. With ten it is still 60 ms/s, 60% of it in the scheduler and its monitor thread.

## Not built

| option | finding |
|---|---|
| Fill the write-ahead log with zeros first | An fdatasync after an overwrite took 137 to 175 µs of CPU and 2.4 to 4.3 ms at p99, against 245 to 261 µs and 4.6 to 5.8 ms after an append. Pebble's recycled logs give the same, once they have reached their full size |
| Send each request to the nearest three nodes | It would save two fifths on paper, but a paused node would then cost a timeout |
| Space the fsyncs at the peak | A node gets one accept every 5 ms, so any batch adds that to the save |

## Memory

A release is built without cgo, so Pebble's cache is on the Go heap, and the collector doubles it. With `cache_mib` 512, the peak after each 150,000 answers was
552, 770, 941, 1,040, 1,256, 1,441, 1,462, 1,462, 1,462 and 1,463 MiB. At 200 answers/s the cache therefore fills for over an hour, which had looked like a leak.
