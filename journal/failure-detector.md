# One failure detector

## Problem

An entry may save an answer without a site only if the silence is the site's own. It had nine heuristics for that, each added after a bug, and they
conflicted. With 100 sites at 50 queries/s and packets dropped between network namespaces:

| fault | 503s at healthy coordinators, release 26a3691 | with the detector, one run |
|---|---|---|
| a region is cut off, and a backup relay stalls for 300 ms every 2 s | 367 of 944, 347 of 932 | 0 of 670 |
| a region is cut off, and the store stalls for 1.3 s | 35, 45, 49 | 0 of 659 |
| a killed region's sites return one a second | 286, 296 | 0 of 912 |
| a region's paths fail 100 ms apart | 43, 41, 59 | 0 of 548 |
| a region and its backup region are cut off | 37, 35, 32 | 0 of 483 |

The slowest response with the detector took 2.35 s. The common cause was that every query proved every failure again, from messages that had to
arrive within 200 ms of its deadline. The detector keeps a state for each site, each coordinator and the entry itself;
[the architecture](../docs/architecture.md#failure-detection) has the rules.

## Who witnesses a region

| option | calls a second with 200 coordinators, healthy / one region down | |
|---|---|---|
| up to 64 other coordinators (before) | 0 / 51,000 | misses the few that keep a path; was outside the state machine, so the simulation never ran it |
| heartbeats to the store nodes (not built) | 4,000 / 4,000 | costs CPU in health, and a coordinator of the earlier release sends none |
| **the store nodes probe on request** | 0 / 4,000, and up to 200 probes | any release answers the probe, because a refused call is a response; a verdict takes about 1 s |

The figures are computed from the intervals. A query that lasts over 250 ms also makes its entry ask, which replaces its second read of the roster.

In a rolling upgrade, a store node of the earlier release refuses the call. That counts as a working path and never as a verdict, so the error is a 503.
New coordinators still answer the earlier release's witness call, from their own state. Neither case was run with both releases.

## Simulation

`TestOutageFailsNoQuery` has 7 scenarios, each as a kill, a power loss, a pause and a partition, with 24 sites at 30 queries/s.
Before, 23 of the 28 failed: every silent fault had a p99 of over 2 s from 4 s on, and up to 36 queries got 503. All pass now, with no 503 and a p99 within 300 ms.
The earlier code ran there without its witness calls, which only add refusals.

With `-sites 400 -regions 30 -outage-rate 200` (one seed, no independent pauses), no query failed in any of the 28, and 25 had a p99 of 176 to 294 ms.
Three miss 300 ms, with slow queries when many processes restart at once: a third of the sites after a kill (342 ms) or a power loss (371 ms), and two killed regions (322 ms).

Each of these changes fixed the failures in its row:

| first version | symptom | change |
|---|---|---|
| A responding relay with a stream ends `offline`. | Coordinators that returned before their sites brought back an old presence: p99 2,043 ms. | Only a new or resumed stream ends it at once, and an unchanged presence after 2 s. |
| Any change of the roster restarts the query. | Each returning site registers: p99 304 to 316 ms. | No restart if only incarnations changed, and no former process has a stream. The presence carries the incarnations, because an idle entry sees the stream before the roster. |
| A verdict must arrive by the deadline. | 1 or 2 queries failed when the last relay of a region died just before it. | A query remembers a failure that lasted 1 s, a relay's last report of silence counts, and the query awaits the witnesses for an eighth of its timeout. |
| The backup's timeout counts if the site's region has no known stream. | 3 of 6,000 region schedules saved an escalation across a cut path. | The region must be down, or say that it lacks the stream. |

Two further schedules of that run failed because the checker counted a route over a cut path as healthy. The same 6,000 pass now. 27,000 ordinary schedules passed before that last change.

## Wrong guesses

- **Any site that is silent for 3 s is offline.** That is the simplest rule, but a hospital that pauses for up to 10 s would be dropped from queries that need it. Only correlated silence counts.
- **A running backup region can vouch for a recovering one.** After a restart of all coordinators, the backup finishes first while sites are still attaching, and a test saved an escalation. A restarted entry therefore still sheds its own region's sites until they attach.
- **A site that missed 1 s of a query is late whatever follows.** One that then attaches to a running region would be reached by a retry, so it gets a full timeout.
- **The recovery from an isolation applies to every site.** After all store nodes had been paused for 3 s, no site could time out for 5 s, so a region that was killed 1 s later failed a query in the fault schedule (1 of 5 repetitions).
  Skipping the recovery after a silent store would be unsound, because a partition can separate the store and some sites from all coordinators. A reply proves that a site's connections are back, so the recovery now ends for each site with its next reply.

## A hedge while a region fails in steps

The fault schedule sometimes failed a query whose first coordinator was the last of the failing region. Its hedge began after 1.2 s, and so had a gather of 1.35 s.
When that coordinator then failed, it had not yet observed the site for 1 s, and the witnesses needed about 0.9 s. Each run below has 15 sites, 200 queries/s, and four failures in steps.

| change | runs with a failed call |
|---|---|
| none | 6 of 12 |
| a short retry counts a site that was already failed as late (not kept; at 100 queries/s) | 2 of 4, now in the save. It also breaks the rule that a short timeout saves nothing that a late site could change |
| half a second of a home relay's evidence counts if that relay then fails | 3 of 6, all with pauses |
| also, every hedge starts within 0.7 s (not kept) | 0 of 8, but a rising latency hedged 35 of 200 queries |
| also, a hedge starts within 0.7 s only after the heartbeat `ready` | 0 of 8 |

The half-second rule was unsound, and is gone. In the simulation, a site paused or restarted for 0.9 s, and the path to the entry's region failed meanwhile.
That saved an escalation in 11 of 16 runs. Five had a cut before 0.7 s, because a relay counts as responding for up to 0.6 s after its last response, and an idle one for longer.

| change | gain by itself |
|---|---|
| An observation ends with the observer's last response, and the entry probes that relay so that a response arrives at 1 s. | 0 of 16 escalations. |
| The witnesses probe the relays of an awaited site while those still respond. | Their timeout no longer follows the entry's. Without it, a hedge failed whenever the last coordinator fell silent at about 1.6 s: 6 of 160 runs, against 0. |

Twelve faults in steps on real processes, at 200 queries/s, then failed no call.

### The remaining failures

The fault schedule still failed a call in about one of four runs on a busy machine, with "timeout_ms left only 466 ms". That message is from the last attempt, and hid why the earlier ones had failed.
Forty faults in steps alone failed no call. A build that printed every attempt, with the entry's state of each missing site, showed two causes once bursts of 100 duplicates were made more frequent.

| cause | change | before | after |
|---|---|---|---|
| The preceding fault pauses the store, which makes entries refuse queries. Each timeout was invalid for 2 s after a refusal, so the first queries after the next fault failed. | Only a refusal during the query counts. Its deadline is then at least 2 s after the last refusal, by when every earlier request has expired. | 1 of 21 faults failed a call | 0 of 21, and no attempt with a full timeout failed |
| A relay observed a paused site for over 1 s, and failed before it could report the timeout. The proof time had moved, because the site was assumed to work on an idle stream, or for a relay that went down. | That relay's last presence and response count as its timeout. A verdict is awaited for an eighth of the timeout in all cases, and no longer for a sixteenth in some. | 5 of 36 faults; 2 of 3 simulated cases | 0 of 48; 0 of 3 |

The real runs are few, and the second row's had bursts after every 100 queries before and every 170 after, so the deterministic tests are the better evidence. 2,500 ordinary and 2,500 region schedules saved no wrong escalation.

Two guesses were wrong. The removal of the half-second rule was not the cause. Nor was an idle entry that recovers from the store's outage and has seen no reply of the site yet:
that can fail an attempt, but none of the recorded ones had that state, so the relays were not asked for their sites' last replies.
`TestKnownIssueIdleEntryFailsQueriesAfterAStoreOutage` reproduces it. If no entry has had a query, the 503 is right: a partition that also hid the site leaves the same messages until TCP retransmits.
Otherwise the relay knows better, but its presence has no time of a site's last reply. A closed stream is no evidence, because a long partition closes one too.

## Four findings of the fault checks

Each was first reproduced in the simulation, with 24 sites at 30 queries/s.

| finding | cause | change | failed queries |
|---|---|---|---|
| A cut-off region leaves queries without bounds. | On one path a region's second relay gets no requests, so its latency estimate stayed at that of its slow start. The first round waited for it until the deadline, and only then asked for bounds. | A relay that responds to nothing is overdue after at most 1 s. | 9 of 138, then 0 |
| A region returns after 2 s. | Its recovering relays made a failed site unknown again. The simulation had not modelled their recovery. | A recovery does not explain a failure that a running relay has observed. | 49 of 544, then 0 |
| An entry loses only the store. | It kept sending statuses, so its requests stayed until it gave up. | It reports that after 0.5 s, and a healthy entry gets the requests too. | 35 of 118, then 0 |
| All entries fail at once. | An idle entry sends a status every 1.5 s, so its successor missed it only after 2.1 s. | The ten successors get one every 0.25 s, which is 400 messages a second. | 17 of 1,994, then 0 |

The first guess for the bounds was the check for a backlog in `requestBounds`. The first scenario passed, because a steady delay gives a timeout below the deadline; the variation after the delay ends is what raises it.
That the recorded run had this cause is an inference from the same message, the same 3 s and the restart of that region 29 s earlier.

Both coordinators of a region and one of its backup region still give 503 for 2 s. Its sites are then healthy and have no route, so that is the intended refusal. Avoiding it takes a fourth stream from every site.

## A brief verdict after a long cut

One of 7,500 region schedules saved a needless escalation. A region had lost its paths to two store nodes for seconds, and a third node's delay then made it down for under 1 s.
The entry counted the sites' 3 s from its own loss of contact, so they became offline at once, and stayed so for 5 s. They now count from 1.25 s before the witnesses last found the region alive.

## Saves that meet a restarted store node

A returning store node raises the crash vector, and each accept in flight is refused, prepared again and repeated: 40 + 82 + 82 ms in place of 82, for about 60 ms.
That is 0.6% of the queries of a simulated outage, whose p99 is the third slowest of 230. Any change of the messages' timing therefore moved some case over 300 ms.
A version of the test gave those saves their own limits in every case, which was less strict. A review restored the limit over all queries, except in the one case that the known issue names. Neither repair was built:

- Preparing again as soon as the entry learns of the vector helps only saves that have not sent their accept. Those already stay below 300 ms.
- Nodes that have not restarted could take an accept of the earlier epoch. But they discard their promises when the vector changes, the finality of a 404 rests on that, and the earlier release refuses it. It needs a new protocol version and a new model.

### The outage test at other seeds

`TestOutageFailsNoQuery` passes at its default seed and, of the seeds 2 to 5, at none. No query fails at any of them. Of the 200 scenarios of those five seeds, 13 miss the p99 with two to five slow queries:

| cause | scenarios | slowest query |
|---|---|---|
| the repeated saves above | 10 | 464 ms |
| a query waits for the entry's connection to [a returned region](bugs/bug-returned-region-stays-offline.md) | 3 | 617 ms |

A third repair of the first was rejected on paper: the nodes could announce the new vector, and finish the saves in flight before they adopt it. That needs a timer in every node and requests that wait for it,
and a client that knows the new vector prepares again anyway. The test keeps its limits, so any change of the messages' timing can still fail it.

## At the peak, first attempt

400 sites of up to 5,000 patients ran under the benchmark's conditions on **16** cores of a shared machine. A region was paused for 7 s, then a region with its backup region,
and then 133 sites were killed and started together. No promise was violated.

| rate | failed calls | p99 of the 10 s before any fault | p99 from 4 to 14 s after each fault |
|---|---|---|---|
| 200/s for 140 s | 92 of 28,000 | 1,344 ms | over 2 s |
| 200/s for 70 s | 81 of 14,000 | 2,421 ms | over 2 s |

Bursts saturate 16 cores without any fault, so these runs cannot show a p99 of 300 ms. The window with the most misses was that in which the killed sites started. The failures were not traced.
While a region is missing, the coverage is near its limit, so probably more queries need one of the sites that pause independently, and wait for it.

## At the peak

[A table](earlier-measurements.md#failures-at-the-peak) has the figures, now with the full cohorts. The slow queries spend their time in the phase `wait`, and a run without the independent pauses had a p99 of 234 ms while a region was down.
That confirms the guess above. [Why queries wait while a region is down](outage-waits.md) has the causes and the options.

Pausing a third of the sites showed a feedback loop. Every query waits and is hedged, which in the simulation triples the messages and doubles the CPU time. The 16 cores saturated, entries refused queries,
and an overloaded entry finds no outage, so the wait went on until the sites returned.

| build | failed calls | 503s |
|---|---|---|
| before, in two runs, the second without independent pauses | 1,111 of 4,233; 300 of 2,997 | 4,163; 1,585 |
| An overload excuses only a silence that began during it or up to 0.6 s earlier, and a query that waits for failed sites returns its credit. | 0 of 2,996 | 32 |

The two changes were measured only together. The check of the answers did not finish in these runs.

## Total silence

Each case has a history A, in which the brief requires an escalation within the timeout, and a history B, in which the site is healthy. If the entry receives the same messages in both until the deadline, it does the same in both.
A 503 for B would be one for every dead site or region.

| history B | history A | result |
|---|---|---|
| The site, or every node of its region, gets no processor time. | It is paused for a minute. | A process that does not run sends nothing in either. Its kernel acknowledges packets in both. No rule separates them. |
| The site's uplink delivers nothing during the wait. | It loses power, or is cut off. | No packet of it arrives in either. No rule separates them. |
| The uplink delivers only part of one write. | The same. | **They differ,** so this is an [open bug](../docs/known-issues.md). A relay can read a reply only with its whole TLS record, of up to 16 KiB. With one record for each reply, the link schedules 20003 and 30319 save no escalation. That was tried only in the simulation: each record costs a system call at every site. |
| A region reaches no node that the entry hears. | It has lost power, and the store nodes that the entry does not hear, at most two, are dead. | The entry may wait only for a majority of the store, which reports silence in both. A coordinator that still reaches the region could tell; asking all of those is the [first option](#who-witnesses-a-region) above. |
| A region reaches only a minority of the store, of which the entry hears a node. | It has lost power. | **They differ,** and it is [fixed](bugs/bug-region-heard-by-a-minority-counts-as-down.md). |

## Soak

An entry's mean resident memory was 87, 112, 134, 139, 146, 149, 149 and 150 MB at intervals of 8 minutes, in an hour with 24 sites at 50 queries/s. Goroutines stayed level.
An earlier run of 31 minutes was too short to show that. Its heap profile had the connections' dictionaries, the packet cache and the requesters' histories on top, which all have limits.
