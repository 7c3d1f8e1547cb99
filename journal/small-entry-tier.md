# Five entries at 400 sites

## Question

Each of 60 entries sends a query to 30 relays, so few frames share a write. A prototype with epochs and references needed 3.2 ms per query at 6,000/s with five entries, and 4.5 with 60.
[An earlier try](saturated-coordinators.md) of a tier had given its entries only two processors. Does a tier of five, in the store nodes' regions, pay on today's path?

## Runs

400 sites in 30 regions on 32 idle AMD EPYC cores, under the common conditions, except that the cohorts had a tenth of their size and the check had no case files.
The entries of a tier shared 20 processors, unpinned. Links were paced as `wire.GetLinkInterval` says: at 10 to 15 ms, plus the relay's lead.
Each cluster took 12 s of consultations, cold, then 8 s of queries at 200/s, and 5 s at 3,500/s. Cells have one number per seed.

| entries | idle cores | MB per coordinator | consultations: p50 ms; CPU ms | queries: p50 ms; CPU ms | 3,500/s: failed of 17,500; p50 ms; CPU ms |
|---|---|---|---|---|---|
| **60** | 1.0, 0.8 | 364, 366 | 292, 254; 76, 78 | 162, 161; 37.4, 38.1 | **0, 0; 319, 336;** 7.4, 7.6 |
| 10 | 0.6 | 216 | 346; 79 | 166; 39.1 | 472; 497; 8.0 |
| 5 | 0.4, 0.3 | 200, 211 | 343, 225; 73, 69 | 163, 163; 37.4, 38.0 | 13, 234; 368, 437; 6.6, 7.5 |

The runs have no p99: without case files, the report counts escalations as misses. One run with five entries reached 6,000/s before its time limit, and failed 7% of the calls at 5.2 ms each.
Six earlier runs with the full cohorts gave no figure, because they reached their time limit. The check against the case files is the likely cause.

## Decision

**Up to 64 coordinators, each stays an entry.** Five entries halve the idle CPU and the memory, and save 4 to 13% of a consultation's CPU. But they gain nothing for queries at the peak, and fail calls where the full mesh fails none.
An operator who prefers the memory names five in `entries`.

The hop is free, as calculated: on the ring it takes what the save gains. The wrong guess was that the writes would be shared. At the peak an entry starts a query every 25 ms, which is longer than its links' pacing,
and the sites' rounds do not depend on the number of entries. The prototype's gain needs its epochs and its caches for each entry, so measure the tier again once those exist.

With five entries as the default of their tiers, two cases of `TestOutageFailsNoQuery` also missed their p99, and three other simulations changed their result. Those were not examined.

## Spreading ten entries

Five entries followed the store nodes, and five a hash. With 100 regions in five groups, that gave the groups 1, 2, 3, 2 and 2 entries, so one took a fifth of the load.
From network version 6 the store nodes' backup regions rank second. The network file has no geography, but a backup region is near its region and fails independently, so each group gets two.
That is a calculation; its gain in capacity was not measured. Both releases compute the same ranking until `raise-version`.
