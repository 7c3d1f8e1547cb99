# Why queries wait while a region is down

## Problem

With a region down at the peak, up to half of the queries took 2 s, and a few got 503. The target is a p99 of 300 ms and no 503.
The estimate was that 3.3% (a region), 2% (offline) and 1% (paused) of the patients are missing, far below the allowed 10%.

## The floor

That estimate was wrong. The 8 offline sites hold 3.0% of the patients and a region 1.2 to 6.0%, a bound is up to a quarter too high, and the shares vary with the cancer type.
`TestOutageWaits` counts the benchmark's cohorts for 4,000 of its profiles, and draws the pauses. It ignores the guard, withheld packets and every wait other than for the evidence coverage.
A query is *slow* if it waits over 140 ms, and *needless* if it escalates although the sites that could reply in time truly have the coverage. Cells are the median over the 30 regions.

| option | one region: slow | needless | either | regions with under 1% slow | two regions: slow | needless |
|---|---|---|---|---|---|---|
| **the product** | 4.9% | 2.0% | 5.5% | 4 | 15% | 13% |
| exact bounds, which would disclose exact counts | 1.9% | 0 | 1.9% | 9 | 15% | 0 |
| 16 steps per doubling in the catalog, instead of 4 | 2.7% | 1.0% | 3.3% | 7 | 13% | 5% |
| no wait for a site that has been paused for 3 s | 4.0% | 3.1% | 5.5% | 5 | 9% | 16% |
| the same from 1 s | 2.2% | 4.1% | 5.4% | 8 | 4% | 17% |
| no wait at all | 0 | 5.5% | 5.5% | 30 | 0 | 20% |

No rule meets the target. Even with exact bounds, over 1% of the queries lack the coverage without a paused site, for most regions.
The age of a pause says little about its end, so a shorter wait trades a late answer for a permanent escalation, one for one. The earlier guess that a limit of 3 s would meet the p99 was wrong:
only 35% of the paused time is that old. Finer steps would be a real gain, but change the catalog's stored format and what each site discloses, and still miss. None of these options was built.

Traces of real processes confirm this. With region r07 killed, 341 of 2,309 queries exceeded 300 ms. Of those, 314 lacked the coverage without a paused site although every bound was tight, and 3 awaited a likely change.
Withheld packets were a suspect, and caused 2. Another, catalog holders inside the failed region, never applied, because three regions hold each catalog.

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

Runs at 400 sites and further seeds found three more. Each has a test in the simulation that fails without its change.

| symptom | cause | change |
|---|---|---|
| Sites that had paused for 3 s were saved as `offline`, and queries escalated without waiting for them. | A paused region's 14 silent streams and 7 pauses elsewhere exceeded the 5% of an outage. | Only sites with a stream to a running region count. |
| Queries waited up to 2 s for sites that were still paused after their coordinators had resumed. | Each coordinator's outdated presence lasts about 1.2 s, and two in turn exceeded the 2 s that were allowed. | Each returning relay gets those 2 s. |
| A query that began just before a site attached took a further round trip, or got 503. | The site was offline at the start, and online at the first survey. | A site that was offline at any time of a query stays so for it. This replaces the rule in the table above, which began at the first survey. |

**Kept at first, and [fixed later](bugs/bug-site-resumes-as-the-wait-ends.md).** A site that resumes just as a wait ends has a backlog, so the query gets 503, as promised for any needed site with one. That was 5 of 28,800 calls, whose hedges were answered.
Counting it as late would save an escalation where the retry gives figures.

## On real processes

Three alternating runs on 32 idle cores compared commit 65a74096 with the same commit without these changes. Each run has eight faults, and [A table](earlier-measurements.md#failures-at-the-peak) has the new rows.

| over the 24 faults | without | with |
|---|---|---|
| 503s at healthy coordinators, by run | 22, 11, 5 | 4, 3, 4 |
| failed calls, all while two regions were paused | 2 | 1 |
| highest median while a region is down | 241 ms | 205 ms |
| faults with a p99 of at most 300 ms | 2 | 4 |
| the same without the queries that need a paused site; the highest | 15; 630 ms | 21; 363 ms |
| queries over 300 ms that need a paused site | 2,867 | 2,905 |

The waits did not fall, as the floor predicts. The 11 remaining 503s and the failed call were not traced. In five faults the first 503 came at the same tenth of a second with and without the changes,
which fits the end of a pause. In the traced cases one relay had reported a timeout, and another reported `shed` within about 60 ms of the site's return.
Either the site deferred the request, or it had caught up with newer ones. Three scenarios in the simulation, with 1,000 waiting queries each, did not reproduce that.

The slow saves at a store node's return remain. In three such returns on 32 cores, 5, 1 and 7 of about 2,100 queries exceeded 300 ms outside the gather.
A refusal that also promises under the new vector would save 40 ms of the further 120, and so stay within 300 ms, but it changes the store's protocol and needs a new model.
