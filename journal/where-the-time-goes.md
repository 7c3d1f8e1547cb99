# Where the time goes

**Every figure in the tables was measured on the previous release, fc7bf43e, with a prototype of the trace.** The trace in the repository has been summarized only on clusters of up to 12 sites,
so its CPU cost, and the table of this release, are [still to be measured](#the-run-that-failed). [The manual](../docs/performance.md#tracing) has the command.

## Method

All runs have the common conditions. 400 sites shared 32 AMD EPYC cores. 2,000 sites had [15 machines of 8 cores](growth-on-separate-machines.md), and at 1,000 queries/s a tenth of the usual cohorts.
Those machines lost 12 to 30 cores in all to their hosts. A column is one cold run of 10 to 40 s, and only the first column's answers were checked.
*Typical* is the mean of the answered calls from the 40th to the 60th percentile.

The limit at 400 sites is three round trips in series and 2 ms of computing: 80 ms to the farthest relay, 20 to its site, and 40 to the store's majority.
At 2,000 sites the hop to an entry adds 20 ms, and computing takes 5. The CPU limit multiplies the least counts by measured unit costs: 87 µs for an exchange over TLS, 140 µs for a sync and 1.8 µs for a request.

## The table

| | 400 sites, 200/s | 400, 3,500/s | 2,000, 200/s | 2,000, 1,000/s |
|---|---|---|---|---|
| **limit, ms** | **142** | **142** | **165** | **165** |
| p50, p99 of all calls | 164, 210 | 580, failed | 371, 834 | 2,184, failed |
| failed calls | 0 | 9.5% | 0 | 38% |
| CPU ms per call; its limit | 46; 27 | 7.2; 2.2 at capacity | 186; 53 | 48; 18 |
| 50%, 90% and the last of the sites are heard, typical ms | 83, 108, 116 | 195, 278, 357 | 132, 197, 268 | 173, 330, 686 |
| **A query, ms: typical / slowest 1%** | 165 / 939 | 552 / 2,756 | 371 / 1,248 | 1,198 / 2,977 |
| client to entry | 1 / 1 | 4 / 3 | 17 / 40 | 30 / 29 |
| quota and admission | 0 / 0 | 20 / 67 | 0 / 6 | 106 / 40 |
| until 50% of the sites | 83 / 85 | 194 / 190 | 132 / 199 | 173 / 154 |
| 50% to 90% | 25 / 29 | 80 / 93 | 65 / 83 | 157 / 111 |
| the long tail: 90% to the first round's last | 8 / 26 | 72 / 106 | 70 / 116 | 326 / 170 |
| rest of the first round | 1 / 1 | 13 / 11 | 7 / 23 | 28 / 20 |
| second request | 0 / 19 | 0 / 23 | 0 / 3 | 4 / 0 |
| wait for late sites | 0 / 694 | 11 / 49 | 0 / 452 | 31 / 0 |
| render | 0 / 1 | 1 / 2 | 3 / 4 | 3 / 2 |
| save | 45 / 46 | 142 / 160 | 64 / 114 | 78 / 68 |
| return, and earlier attempts | 1 / 36 | 13 / 2,053 | 13 / 207 | 261 / 2,383 |
| **A site's reply in a typical query, ms: first 90% / last** | | | | |
| sending: the wire of both hops | 57 / 88 | 59 / 72 | 69 / 82 | 69 / 80 |
| waiting: queues between entry and relay | 2 / 3 | 52 / 109 | 15 / 32 | 45 / 236 |
| waiting: the relay's round | 13 / 11 | 27 / 37 | 23 / 74 | 30 / 74 |
| waiting: a retransmission or further request | 0 / 7 | 0 / 19 | 0 / 27 | 1 / 51 |
| waiting: queues between relay and site | 4 / 5 | 28 / 94 | 11 / 34 | 15 / 174 |
| waiting: a budget reservation | 0 / 0 | 0 / 0.5 | 0 / 0 | 0 / 0.3 |
| waiting: batching and pacing of the response | 1 / 2 | 18 / 19 | 7 / 19 | 13 / 48 |
| computing at the site | 0.1 / 0.1 | 0.4 / 0.5 | 0.4 / 1.7 | 0.6 / 7.7 |
| disk: commit and sync | 0.4 / 0.9 | 3 / 3.4 | 0.5 / 0.9 | 0.4 / 4.2 |
| **The last site's largest delay,** share of the queries | site's queue 28%, retransmission 22% | relay's queue 48%, site's 34% | round 43%, retransmission 23% | relay's queue 40%, site's 31% |
| the last relay is on one and the same machine | | | 26% | 77% |
| **Cores, %:** user, kernel | 13, 13 | 63, 22 | 16, 24 | 21, 25 |
| stolen, waiting for the disk, idle | 0, 2, 65 | 6, 2, 8 | 19, 3, 38 | 17, 2, 34 |

The store's nodes are not traced, so the save has no figures by node.

## Why the last were last

- **400 sites, 200/s: distance, and a fault.** The typical query takes 1.16 times the limit, and the wire is three quarters of its last reply. The slowest 1% spend most of their time waiting for a late site.
- **400 sites, 3,500/s: busy machines.** With 8% of the cores idle, every hop queues. The slowest calls lose 2 s to earlier attempts. Only less CPU per query helps here.
- **2,000 sites, 200/s: a slower machine.** The typical query takes 2.2 times the limit while over a third of the cores are idle. The last relays run on, or serve, the machines with the most steal time,
  and a relay lengthens its round by eight times its queueing delay. The other relays' short rounds then cost CPU and end no query sooner. A floor of 100 ms for all rounds saved 20% of the CPU at no worse p99.
- **2,000 sites, 1,000/s: waiting for others.** One machine's relays are last in most queries. A query also spends 77 ms in the closing rule, of which about 3 ms are work; the rest is the wait for the entry's mutex and a core.

Syncs and reservations were suspected of slowing a cold network. They take under 5 ms even at the last site.
The next changes, by expected gain, are one round interval for the whole network, a cheaper entry, and moving a relay's work off a starved machine.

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
