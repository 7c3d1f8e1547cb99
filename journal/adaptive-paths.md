# One path while nothing is lost

## Problem

A query cost 54 to 60 ms of CPU at the peak: sites 27, coordinators 24 and the store 7. The target is 35.
With 104 sites on 8 cores, a site woke about 80 times a second, with six context switches each time. Shares of the profile:

| site | % | coordinator | % |
|---|---|---|---|
| the ledger's write and sync | 20 | socket writes, with the receiver's TCP | 19 |
| sockets and TLS | 20 | socket reads and TLS | 16 |
| scheduler and monitor thread | 18 | scheduler | 11 |
| audit staging | 12 | HTTP, deciding and rendering | 23 |

So the cost follows the number of rounds, and of messages between entries and relays. The second path nearly doubled both, and paid only under loss.

## Decision

A relay estimates the load, which is sites × queries a second, from its gathers. Each response says whether its streams lose packets, and whether it is congested.
An entry also watches for overdue responses. [The architecture](../docs/architecture.md#two-paths) has the rules.

- **Both paths are the initial state.** If one path were, each of 60 entries would pay for a loss before it learned of it.
- **The probation counts queries, not time,** so an idle entry remembers a lossy network. It doubles after a loss on one path, because a low loss rate passes a short probation.
- **A small or quiet network keeps both paths.** They cost it little, and hide a stalled relay completely.
- **On one path a relay may hold a request for 7/8 of its lead.** The most distant relay holds nothing.
- **Rounds grow with the square root of the load:** 10 ms at the peak, 20 ms for 2,000 sites at 200/s, and 60 ms for 400 sites at 6,000/s. Only unit tests cover the last two.

## Measurements

400 sites on 32 cores at 200/s, for 40 s from a cold start, one run per cell: p50 / p99 / CPU per query, in ms.

| wait rule, seed | two paths | one path; the slack leaves 25 ms for a retransmission |
|---|---|---|
| waits for stalled replies, 7 | 167.0 / 254 / 59.0 | 167.8 / 229 / 46.8 |
| closes without harmless ones, 7 | 162.2 / 233 / 56.5 | 158.3 / 260 / 48.6 |
| the same, 1 | 161.5 / 286 / 54.6 | 158.5 / 201 / 48.4 |

The final slack and the smaller changes below were measured with 104 sites on 8 cores, in two alternating runs of 13 s, without a check of the answers.
The later build also has the new wait rule, so the latencies show only that nothing got slower. Other figures are per query.

| build | site CPU ms | coordinator CPU ms | site write calls | coordinator write calls | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| before | 7.8, 7.5 | 7.7, 7.6 | 192, 188 | 99, 99 | 162, 161 | 206, 201 |
| after | 6.2, 5.8 | 6.4, 5.7 | 95, 93 | 60, 58 | 160, 155 | 202, 190 |

Simulated, 400 sites at 200/s. The loss begins suddenly in a busy network, and lasts 60 s. Cells are p99 overall / in the last 15 s, in ms.

    go test ./internal/testbed/simulation -run NONE -bench SecondPath -benchtime 1x -sites 400 -regions 30 -loss-duration 60s

| 1% loss | always two paths | adaptive, first version |
|---|---|---|
| independent | 212 / 212 | 219 / 208 |
| bursts of 30 ms | 278 / 276 | 339 / 290 |

The price is mostly the onset: over only 10 s of independent loss, p99 was 272 ms against 218.
The final version had 229 / 205 ms under independent loss, and omitted 0.67% of the patients instead of 0.17%. It includes the new wait rule, whose share was not separated.

Three smaller changes were not measured alone: a ledger frame's digest is staged with the next audit record, a round's commit starts before its writer, and a node's heartbeat timers share one wakeup.

## Wrong guesses

- That one path halves the rounds. With no slack for the distant relays, a site still woke 75 times a second instead of 80.
- That an overdue response means loss. With 400 sites on 16 saturated cores, the delays kept both paths on, at 55 ms a query and a median of 318 to 350 ms, as before the change.
  The flag for congestion came from that run, which was not repeated with it.

## Not kept, or not built

| option | result or reason |
|---|---|
| a second copy only for the most distant regions | 69 site reads per query at 104 sites, against 53 on one path and 82 on two |
| retransmissions outside the pacing | a site got more writes than `min_round_interval` allows |
| each request twice in one write | It would hide the benchmark's stalled replies, but no real loss or stall. |
| staging in one write, as chained checksummed chunks | An estimated 1% of a site's CPU, and the previous release would read only the first chunk. |
| one file for the ledger and the audit log | The audit log makes about a tenth of the syncs, by calculation, and two stored formats would change. |
| disk calls without the scheduler | An estimated quarter of a site's CPU, but a blocked disk would stop the process. |

## Distance left

No run has reached 35 ms. The next candidates are asynchronous disk calls, which would avoid the monitor thread, and a commit that waits for the next round when none of its requests is urgent.
