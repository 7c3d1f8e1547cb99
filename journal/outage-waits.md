# Why queries wait while a region is down

## Problem

With a region down at the peak, up to half of the queries took 2 s, and a few got 503. The target is a p99 of 300 ms and no 503.
The estimate was that 3.3% (a region), 2% (offline) and 1% (paused) of the patients are missing, far below the allowed 10%.

## Avoidable causes

`TestOutageDelaysOnlyQueriesThatNeedAPausedSite` adds the benchmark's offline and paused sites to an outage, and leaves out the queries that a perfect entry would delay too.
Each row has 12 runs of 68 sites: 3 seeds, and a kill, a power loss, a pause and a partition.

| change, by itself | 503s | median while the region is down, ms | p99 of the queries that need no paused site, ms |
|---|---|---|---|
| none | 8 | 190 to 252 | 233 to 372 |
| another region reports the bounds | 10 | 169 to 191 | 192 to 234 |
| probes of a suspect region | 9 | 190 to 272 | 232 to 350 |
| an offline site stays so for an open query | 0 | 190 to 252 | 233 to 342 |
| all three | 0 | 179 to 191 | 203 to 279 |

- **Bounds.** A silent region's sites were planned on their streams to the backup region, half of them at a relay with no other site in its plan. It saw no token, so its bounds were coarse,
  and nearly every query needed a round trip for tight ones. After a kill those streams close, which hid the cause. The median is 153 ms before the outage; the rest is the store's more distant majority.
- **503s.** A query waited for a paused site, and the region returned just before its deadline. The region's sites were then online without having had time to reply, so they counted as shed.
- **A late second request.** A run on real processes had one more 503. The withheld packets came within reach of the coverage only at the deadline, so their requests expired at the relays and their sites counted as shed.
  A second request now has at least 125 ms. In `TestSecondRequestAtTheDeadlineFailsNoQuery`, 6 of 20 queries failed before, and none after. Asking for every withheld packet during a long wait would spend budget, and was not built.
- **Probes.** An idle relay counts as responding, so an entry without queries learned of a silent region only from its heartbeats, after 4 s. At the peak's rate for each entry that is rare, and the table shows no gain.
  In `TestIdleEntriesDetectAnOutage` the slowest query from 5.5 s on fell from 1,951 to 2,084 ms to 205 to 218 ms (6 seeds).
  An entry that has no query in the first second still finds the sites offline only after 4 s. With two paused regions of the small network, that delayed 4 of 252 queries for one of three seeds.
