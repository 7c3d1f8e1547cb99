# Fault check of regions, store recovery and follow-ups

## Problem

The entry's failure detector, the store's recovery rule, the single path under load, early refusal, follow-ups and regimen queries all changed together.
A model that wrote none of that code recorded what clients sent and received while nodes failed, and checked the records against the manual.
The build is that of "Refresh a site's data without an operator".

**No safety promise broke.** Three kinds of fault still give 503 at healthy coordinators, and some periods miss the p99 of 300 ms.

## Promises and checks

`tools/promisecheck` makes the first four checks, and a Python script the others. Neither shares code with the product.

| promise | check | result |
|---|---|---|
| A returned answer is saved. | Every 200 for an id has the same bytes, no 404 follows one, and every id is read at the end. | held for 127,585 answers |
| A site counts once, and the answer can be recomputed. | The lists of every answer; digest and sums of a sample's packets; a coordinator's verification of a quarter. | held |
| No budget is exceeded. | `spent` is polled every 3 s and covers the sampled releases. Three sites have only 1,000 points. | held |
| Below the coverage, the answer escalates. | The formulas, other answers to the profile, and the case files with their imports and withdrawals. | held |
| The network's own fault decides no answer. | An escalation for coverage lacks no healthy holder, unless the failed sites alone require it. | held for 15,770 escalations |
| An unflagged suggestion equals that of all sites. | Its leading set holds the leader of a complete answer. | held for 15,645 |
| Recent lists each answer once it is saved. | 2,107 lists under load, and every requester's at the end. | held |
| One follow-up comes within 60 s of the holders' return. | All polls give one state and id, which agree with the two answers and with Recent. | held for 2,682; medians 7 to 11 s, at most 50 s |
| With one store node dead, answers resume within 20 s of other restarts. | The first new answer. | 7 s after the last start |
| A healthy coordinator responds within 3 s. | Every request. | held for 263,489 |
| A healthy coordinator gives no 503. | Every request outside the store's outages. | **missed**, see below |
| p99 is at most 300 ms from 4 s after each change. | Calls that begin at a healthy coordinator, from their scheduled time. | **missed** in 5 periods |

A node counts as healthy from 4 s after its return. Escalations that lacked only returned sites were submitted at most 1.0 s after the return.

To show that the checks can fail, 18 changes were made to records, one at a time: a 404, other bytes, a site listed twice, an overspent budget, a second follow-up id,
a row missing from Recent and so on. Each failed its check.

## Runs

Each coordinator, each store node and each region's sites had a network namespace, so partitions dropped packets silently. Regions were up to 80 ms apart.
The nodes shared one disk, and 16 cores with the clients. Those were 18 to 40% busy in a period, and at most 66% in a second.
A Python client sent 87% of the new ids, with 2,000 ordinary tokens: 15% by regimen, 10% with `after` and 15% with `follow_up`.
It tried up to five coordinators, the next after a failure or 0.6 s. `load record` sent the rest with the Go client. Most faults lasted 9 s.

| run, seed | sites, regions | ids a second | faults |
|---|---|---|---|
| A, 90212 | 180, 15 | 150 | a region with its sites and a store node killed, paused and cut off, at once and in pieces; the same with its backup region; a coordinator cut off |
| B, 90213 | 180, 15 | 150 | a third of the sites killed and restarted; 13 of 30 coordinators killed with follow-ups pending; store restarts; old and empty disks; 2 imports and 2 withdrawals |
| C, 90214 | 180, 15 | 200 | a third of the sites paused; 13 coordinators paused; a region's coordinators alone; one-way partitions |
| D, 90215 | 180, 15 | 200 | regions again, after a sign-in of each requester |
| E, 90222 | 200, 40 | 150 | regions again, with forwarders and sign-ins |

| fault | p99 from 4 s, ms | 503s at healthy coordinators | failed calls of the Go client |
|---|---|---|---|
| none | 175 to 203 | 0 | 0 |
| a region killed; paused; cut off (A) | 247; 250; 233 | 0 | 0 |
| the same with forwarders (E) | 259; 297; 285 | 0 | 0 |
| a region cut off (D) | **373** | 0 | 0 |
| a region in pieces, four ways (A) | 232 to 245 | 0 | 0 |
| its paths cut one by one, with forwarders (E) | 287 | **44** | **1** of 510 |
| a region cut off in one direction (C) | 290; 232 | 3 | 0 |
| a region killed for only 2 s (B) | | **3** | 0 |
| a region and its backup killed; paused; cut off (A) | 291; **313**; **371** | 1 | 0 |
| the same (D) | 290; 244; 235 | 1 | 0 |
| a third of the sites killed; restarted; paused | 209; 292; 163 | 1, as the pause began | 0 |
| one coordinator cut off; both of a region failed | 192 to 245 | 0 | 0 |
| 13 coordinators killed, and 4 others restarted (B) | 292 | 0 | 0 |
| 13 paused, and 4 others restarted (C) | 294 | **242** | **13** of 1,665 |
| a store node dead, and another killed and started (B; D) | **335**; 182 | 0 | 0 |
| a store node dead, and 2 or 4 restarted by SIGTERM or SIGKILL | 175 to **312** | all, for 7 to 10 s | those |
| one store node with an old disk, and one with none | 245 | 0 | 0 |

With one store node dead, one on an old disk and one restarted, the store waited for the dead node, as documented, and lost nothing.
The 503s of the one-way and backup rows went to retries of the Go client with under 800 ms left for late sites.

## Findings

None is fixed. The first three are the detector's intended response to a site whose state it does not know, so removing them takes a faster recovery and not another verdict.

- **A coordinator restarts while the other of its region is paused.** The new process answered after 0.5 to 1 s, but 503s that named its region's sites ended only 3 to 3.5 s after the restart.
  Each came after about 2.4 s, too late for a retry. With killed coordinators in place of paused ones there were none. Which step waits for the paused node was not isolated.
- **With forwarders, a region's paths fail over 3 s.** Queries of 2 s got 503 after 2.4 s. Presumably a majority of the store nodes still heard the region, while the entries' forwarders did not.
- **A region is down for only 2 s.** Its new relays are recovering before a query has seen the sites failed for 1 s. In a trial with 15 sites, the named site served 1 s after its start, at about the deadline of the six failed queries.
- **The requester limit decides the p99.** In run A, 397 of the 399 requests over 300 ms had a `quota` phase. Without a lease that is two or three round trips to the store,
  and a round trip grows from 35 to 69 ms beside a failed store node. Requesters lack a lease at their first query and after a failover. With sign-ins, one period still missed the target.
- **Some outages add a round trip to most queries.** With a region and its backup cut off, the median was 207 ms, against 166 when they were killed.
  The `wait` phase equals the round trip to the next region. The likely cause is a request for bounds: a relay that asks only failed sites gets no token, and reports coarse ones.
- **An escalation for site coverage can close without healthy sites.** Two such answers, 3 s after a third of the sites died, also gave `evidence_coverage` and `too_few_sites`, although only healthy holders were missing. Their status was right.
- **The checker was outdated.** It merged profiles that differ in `therapy_level`, `after` or `ecog`, rejected `drugs`, and expected no partners. It now computes partners from the case files.

## Wrong guesses

- One follow-up seemed to take 131 s. Its submission had got 503 although it was saved, so the client never polled. The further answer was created 24 s after the holders' return.
- Run B has 53 failed calls outside the store's outages, all by the Python client while 13 coordinators were dead. Those inspected had drawn five dead ones.
- The network was sized for 60% of the cores, and used half of that.

## Not checked

400 sites, stalled replies and pauses in the background, packet loss, power loss, consultations, mixed releases, and the audit log.
Recomputation used the product's verifier beside the checker's sums. Most faults ran once, and a p99 rests on 200 to 3,400 calls.
