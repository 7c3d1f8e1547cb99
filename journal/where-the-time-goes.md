# Where the time goes

**The first four columns are the previous release, fc7bf43e, with a prototype of the trace.** The other five use the trace in the repository, at 2,000 sites:
f34d8ada before the work on speed, and e3a94b04 and 3ab9be79 after it. At 400 sites this release's table, and the trace's CPU cost, are [still to be measured](#the-run-that-failed). [The manual](../docs/performance.md#tracing) has the command.

## Method

All runs have the common conditions. 400 sites shared 32 AMD EPYC cores. 2,000 sites had [15 machines of 8 cores](growth-on-separate-machines.md), and at 1,000 queries/s a tenth of the usual cohorts.
Those machines lost 12 to 30 cores in all to their hosts. A column is one cold run of 10 to 40 s, and only the first column's answers were checked.
The last five columns have a tenth of the usual cohorts at both rates, and lost 13, 14, 8, 22 and 9 cores. **Steal time moves the latency as much as the builds do,** so compare them with [all runs](speed-on-separate-machines.md).
All but that of 3ab9be79 were also profiled on two machines. Their rows for a site's reply rest on 8 to 21 sampled queries. Their *slowest 1%*, as in the other columns, leaves out failed calls.
*Typical* is the mean of the answered calls from the 40th to the 60th percentile.

The limit at 400 sites is three round trips in series and 2 ms of computing: 80 ms to the farthest relay, 20 to its site, and 40 to the store's majority.
At 2,000 sites the hop to an entry adds 20 ms, and computing takes 5. The CPU limit multiplies the least counts by measured unit costs: 87 µs for an exchange over TLS, 140 µs for a sync and 1.8 µs for a request.

## The table

| | fc7bf43e: 400 sites, 200/s | fc7bf43e: 400, 3,500/s | fc7bf43e: 2,000, 200/s | fc7bf43e: 2,000, 1,000/s | f34d8ada: 2,000, 200/s | f34d8ada: 2,000, 1,000/s | e3a94b04: 2,000, 200/s | 3ab9be79: 2,000, 200/s | e3a94b04: 2,000, 1,000/s |
|---|---|---|---|---|---|---|---|---|---|
| **limit, ms** | **142** | **142** | **165** | **165** | **165** | **165** | **165** | **165** | **165** |
| p50, p99 of all calls | 164, 210 | 580, failed | 371, 834 | 2,184, failed | 315, 811 | 2,245, failed | 233, 403 | 413, 1,094 | 1,156, failed |
| failed calls | 0 | 9.5% | 0 | 38% | 0 | 41% | 0 | 0 | 17% |
| CPU ms per call; its limit | 46; 27 | 7.2; 2.2 at capacity | 186; 53 | 48; 18 | 177; 53 | 54; 18 | 168; 53 | not measured | not measured |
| 50%, 90% and the last of the sites are heard, typical ms | 83, 108, 116 | 195, 278, 357 | 132, 197, 268 | 173, 330, 686 | 119, 164, 224 | 245, 362, 532 | 100, 134, 162 | 135, 205, 286 | 219, 305, 426 |
| **A query, ms: typical / slowest 1%** | 165 / 939 | 552 / 2,756 | 371 / 1,248 | 1,198 / 2,977 | 315 / 1,545 | 1,163 / 2,961 | 233 / 1,351 | 414 / 1,636 | 1,001 / 2,916 |
| client to entry | 1 / 1 | 4 / 3 | 17 / 40 | 30 / 29 | 18 / 64 | 59 / 42 | 14 / 15 | 26 / 57 | 70 / 101 |
| quota and admission | 0 / 0 | 20 / 67 | 0 / 6 | 106 / 40 | 0 / 11 | 87 / 59 | 0 / 0 | 11 / 40 | 239 / 41 |
| until 50% of the sites | 83 / 85 | 194 / 190 | 132 / 199 | 173 / 154 | 119 / 165 | 245 / 215 | 100 / 107 | 135 / 166 | 219 / 214 |
| 50% to 90% | 25 / 29 | 80 / 93 | 65 / 83 | 157 / 111 | 45 / 74 | 117 / 105 | 34 / 40 | 70 / 84 | 86 / 85 |
| the long tail: 90% to the first round's last | 8 / 26 | 72 / 106 | 70 / 116 | 326 / 170 | 61 / 118 | 162 / 153 | 28 / 57 | 80 / 143 | 116 / 150 |
| rest of the first round | 1 / 1 | 13 / 11 | 7 / 23 | 28 / 20 | 7 / 20 | 71 / 69 | 4 / 1 | 8 / 10 | 49 / 51 |
| second request | 0 / 19 | 0 / 23 | 0 / 3 | 4 / 0 | 0 / 35 | 1 / 0 | 0 / 11 | 0 / 35 | 0 / 0 |
| wait for late sites | 0 / 694 | 11 / 49 | 0 / 452 | 31 / 0 | 0 / 917 | 14 / 5 | 0 / 982 | 1 / 893 | 8 / 12 |
| render | 0 / 1 | 1 / 2 | 3 / 4 | 3 / 2 | 2 / 3 | 3 / 2 | 2 / 2 | 2 / 5 | 2 / 2 |
| save | 45 / 46 | 142 / 160 | 64 / 114 | 78 / 68 | 56 / 77 | 106 / 89 | 47 / 60 | 58 / 93 | 106 / 104 |
| return, and earlier attempts | 1 / 36 | 13 / 2,053 | 13 / 207 | 261 / 2,383 | 8 / 61 | 299 / 2,221 | 5 / 77 | 23 / 111 | 107 / 2,156 |
| **A site's reply in a typical query, ms: first 90% / last** | | | | | | | | | |
| sending: the wire of both hops | 57 / 88 | 59 / 72 | 69 / 82 | 69 / 80 | 69 / 81 | 71 / 71 | 67 / 96 | 71 / 83 | 70 / 96 |
| waiting: queues between entry and relay | 2 / 3 | 52 / 109 | 15 / 32 | 45 / 236 | 16 / 36 | 70 / 115 | 8 / 14 | 19 / 50 | 78 / 196 |
| waiting: the relay's round | 13 / 11 | 27 / 37 | 23 / 74 | 30 / 74 | 20 / 55 | 23 / 41 | 16 / 25 | 25 / 47 | 24 / 33 |
| waiting: a retransmission or further request | 0 / 7 | 0 / 19 | 0 / 27 | 1 / 51 | 0 / 38 | 0 / 37 | 0 / 19 | 0 / 26 | 0 / 32 |
| waiting: queues between relay and site | 4 / 5 | 28 / 94 | 11 / 34 | 15 / 174 | 5 / 17 | 8 / 113 | 4 / 7 | 10 / 52 | 7 / 63 |
| waiting: a budget reservation | 0 / 0 | 0 / 0.5 | 0 / 0 | 0 / 0.3 | 0 / 0 | 0 / 0 | 0 / 1.6 | 0.1 / 0 | 0 / 0.6 |
| waiting: batching and pacing of the response | 1 / 2 | 18 / 19 | 7 / 19 | 13 / 48 | 5 / 10 | 7 / 8 | 3 / 3 | 5 / 24 | 4 / 0 |
| computing at the site | 0.1 / 0.1 | 0.4 / 0.5 | 0.4 / 1.7 | 0.6 / 7.7 | 0.3 / 0.1 | 0.4 / 0.3 | 0.2 / 0.1 | 0.3 / 0.2 | 0.5 / 0.8 |
| disk: commit and sync | 0.4 / 0.9 | 3 / 3.4 | 0.5 / 0.9 | 0.4 / 4.2 | 0.3 / 0 | 0 / 0 | 0.1 / 0 | 0.5 / 0.1 | 0.1 / 0.3 |
| **The last site's largest delay,** share of the queries | site's queue 28%, retransmission 22% | relay's queue 48%, site's 34% | round 43%, retransmission 23% | relay's queue 40%, site's 31% | retransmission 50%, round 38% | round 36%, site's queue 36% | retransmission 43%, round 36% | relay's queue 24%, site's 24% | relay's queue 79%, site's 16% |
| the last relay is on one and the same machine | | | 26% | 77% | 25% | 36% | 21% | 29% | 42% |
| **Cores, %:** user, kernel | 13, 13 | 63, 22 | 16, 24 | 21, 25 | 15, 23 | 24, 28 | 15, 23 | 13, 20 | 26, 28 |
| stolen, waiting for the disk, idle | 0, 2, 65 | 6, 2, 8 | 19, 3, 38 | 17, 2, 34 | 12, 2, 47 | 13, 2, 33 | 7, 2, 51 | 19, 2, 45 | 8, 2, 35 |

The store's nodes are not traced, so the save has no figures by node. In the last five columns the reservation includes the wait for a commit, pacing counts as a queue, and the kernel's share includes interrupts.
The CPU of two runs is missing because their check reached the run's timeout.

## Why the last were last

### The previous release

- **400 sites, 200/s: distance, and a fault.** The typical query takes 1.16 times the limit, and the wire is three quarters of its last reply. The slowest 1% spend most of their time waiting for a late site.
- **400 sites, 3,500/s: busy machines.** With 8% of the cores idle, every hop queues. The slowest calls lose 2 s to earlier attempts. Only less CPU per query helps here.
- **2,000 sites, 200/s: a slower machine.** The typical query takes 2.2 times the limit while over a third of the cores are idle. The last relays run on, or serve, the machines with the most steal time,
  and a relay lengthens its round by eight times its queueing delay. The other relays' short rounds then cost CPU and end no query sooner. A floor of 100 ms for all rounds saved 20% of the CPU at no worse p99.
- **2,000 sites, 1,000/s: waiting for others.** One machine's relays are last in most queries. A query also spends 77 ms in the closing rule, of which about 3 ms are work; the rest is the wait for the entry's mutex and a core.

Syncs and reservations were suspected of slowing a cold network. They take under 5 ms even at the last site.
These runs suggested, by expected gain, [one round interval for the whole network](common-rounds.md), [a cheaper entry](entry-cost.md), and moving a relay's work off a starved machine.

### Before and after those changes, at 2,000 sites

- **Before, 200/s: waiting for rounds.** The typical query takes 1.9 times the limit with 47% of the cores idle. Its last reply waits 55 ms for a round and 38 for a retransmission.
- **Before, 1,000/s: waiting for the entry and the relays.** A query spends 261 ms in the closing rule, and the first 90% of its replies 70 ms between entry and relay.
- **After, 200/s, with 8 cores stolen: distance, then rounds.** The typical query takes 1.4 times the limit, and its long tail 28 ms in place of 61. The wire is 96 ms of the last reply, the round 25 and a retransmission 19.
- **After, 200/s, with 22 cores stolen: slower machines.** The typical query takes 2.5 times the limit with 45% of the cores idle. In 53% of the sampled queries the last relay ran on one of the two machines that lost 3.8 cores each.
- **After, 1,000/s: queues between entry and relay.** They hold the first 90% of the replies for 78 ms and the last for 196, and a query waits 239 ms for admission. The closing rule takes 137 ms.
  In 42% of the sampled queries the last relay ran on the machine with the most steal time, and 35% of all cores were idle.
- **The slowest 1% at 200/s wait for a late site,** for 0.9 to 1.0 s in all three runs. At 1,000/s they lose 2.2 s to earlier attempts.

[What stands in the way](speed-on-separate-machines.md#what-stands-in-the-way) has the rest.

## Design of the trace

| option | cost | result |
|---|---|---|
| Sites and relays append their durations to each sampled reply (the prototype). | 46.6 against 45.2 ms of CPU, and a p99 of 210 against 204 ms, at 400 sites and 200/s | Not kept. It adds fields to three messages, and lets any entry ask a site whether it synced, which shows a first release. |
| Each node writes its own file, and all select the same queries by their hash. | about 600 bytes per site and sampled query; CPU not measured | Kept. The wire is unchanged, and each node's owner decides. |

The files are joined by scatter and request ids, and hold only durations, so the machines' clocks need not agree. While the trace is off, a reply costs one nil check at the site and one at the relay,
a response one at the entry, and a sync one atomic addition. Unlike the prototype, this trace does not separate a link's pacing from its queues, or a reservation from the wait for a commit.

## The run that failed

Six runs of 400 sites on 32 cores were to compare commit 22e387b0, with and without the trace, against its parent. They had a timeout of 230 s, chosen from [an earlier cluster's](guard-speed.md) 81 to 88 s and 1,750 CPU-seconds.
With both commits the imports alone took 141 to 168 s, and no cluster was ready at the timeout, after over 6,000 CPU-seconds. No query was sent.
We took that for a regression, but fc7bf43e needs as long: 289 s, of which the imports take 171. Create the `TEMPLATE` first, without a timeout.

## The peak with method 5

These cold runs of 30 s alternated on 32 AMD EPYC cores: 400 sites, 200 queries/s, seed 6173. All used a copy of one cluster that fc7bf43e had created, raised to network version 5 for the new commit.

| build | p50 ms | p99 ms | CPU ms per query | ready after |
|---|---|---|---|---|
| fc7bf43e, three runs | 161.3, 160.9, 161.1 | 192.8, 192.7, 192.2 | 41.1 to 41.5 | 19 s |
| 2108a29c, two runs | 161.9, 161.3 | 195.1, 194.2 | not measured | 49 to 51 s |
| 2108a29c with the trace, one run | 162.7 | 195.7 | not measured | |

No call failed. The fixes together cost about 2 ms at the p99, and were not measured one by one.
The check of the answers takes about 80 s and hit the runs' timeout at the new commit, so its CPU, waits, misses and trace summary are missing. Why the first start after the upgrade is slower was not examined.
