# Where the time of a consultation goes

## Run

387e735d and 0ad06c85 alternated three times on 32 AMD EPYC cores: 400 sites with full cohorts under the common conditions, a cold cluster,
and 25 s of consultations by regimen at 200/s. [Performance](../docs/performance.md#consultations) has the command. Cells are in the order of the runs.

| | 387e735d, a series of queries | 0ad06c85, method 6 | limit or target |
|---|---|---|---|
| p50, ms | 337, 339, 346 | 193, 195, 194 | limit 142, target 180 |
| p99, ms | 2,315, 2,312, 2,312 | 568, 546, 529 | target 250 |
| incomplete or failed, of 5,000 | 3, 5, 4 | 0, 0, 0 | 0 |
| closed at the deadline | 97, 97, 97 | 16, 16, 15 | |
| requests to sites, per consultation | 2,198 to 2,205 | 609 to 615 | 392 sites are up |
| CPU ms: coordinators | 46.1, 46.9, 47.9 | 34.2, 34.7, 34.0 | |
| CPU ms: sites | 21.5, 22.1, 22.3 | 31.3, 31.8, 31.3 | |
| CPU ms: store | 12.8, 13.3, 13.3 | 7.3, 7.5, 7.3 | |
| CPU ms: all | 80.4, 82.2, 83.5 | 72.7, 74.0, 72.5 | target 45 |
| suggestions | 60.5% | 44.4% | |

The limit is that of [a query](where-the-time-goes.md), since a consultation is also one scatter and one save.
Method 6 gives fewer suggestions on this synthetic traffic, and lists options in most other answers. On [real records](method-6-decision.md) it gives more.
The check had no case files, so it could not tell which escalations were needless.

## Phases of method 6

Mean milliseconds, from the header `Server-Timing`. The read of the id runs beside the gather.

| | outside the coordinator | first round | wait after it | compute | save |
|---|---|---|---|---|---|
| all | 3.5 | 104 to 105 | 11 to 12 | 7.6 to 7.8 | 49 |
| slowest 1% | 5 to 8 | 142 to 157 | 912 to 972 | 16 to 27 | 64 to 81 |

Of the 50 slowest consultations of a run, the wait was the largest excess in 36 to 40, the first round in 4 to 9, and computing in 1 to 5.
5.9 to 7.2% waited at all, against 1.0 to 1.3% of the queries on the same clusters.

The machines' shares of computing, sending, disk and waiting were not traced, and neither were the times at which half and 90% of the sites had replied.

## What stands in the way

1. **The tail is waiting.** The mean wait is 11 ms, of which the slowest 1% account for over 9. The other waits therefore last about 40 ms each, which suggests healthy sites that are
   still computing or syncing first releases. The [study](consultation-record.md#the-bound-of-a-missing-site-in-any-line), which has only paused sites, predicts 0.66%.
   The p99 falls once the long waits are well under 1%. Their causes at this size are not broken down yet; at 200 small sites, most were an open evidence coverage.
2. **Sites use more CPU than for the series,** although they get under a third of the requests. Each request has 8 parts on average, and a profile's first consultation needs a sync at nearly every site.
3. **A consultation causes 610 requests to 392 sites.** Repeats are 3% of them, and under 2% of the consultations ask again for a withheld packet, so most of the rest must be second paths.
4. **Coordinators** have no single large cost. At 200 sites on five shared cores, system calls took 28% of the profile, the decision 9% and the record 5%.
   [Epochs and references](site-streams.md#plan-for-epochs-and-references) are the planned remedy.
