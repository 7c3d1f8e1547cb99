# An entry tier

## Problem

With [forwarders](forwarding.md) the connections were linear, but every coordinator was still an entry. At 100 regions that meant 40,000 channels,
200 failure detectors that each followed every site, and 200 store clients with one query a second each, so that almost no write was shared.
A forwarder could also speak for another relay. Commit `57307e41` is the last with forwarders.

## Decision

Ten coordinators are entries, and the others forward whole requests to them. [The architecture](../docs/architecture.md#entry-tier) has the rules.

| question | chosen | not chosen |
|---|---|---|
| What is forwarded? | The HTTP request after authentication. Limits, follow-ups, status and attestations then run only at entries, unchanged. | The backend's query: the first coordinator would decode and render the answer again, and still call every other for limits and genes. The request with its token: a token file is local, and an entry would see every token. |
| Who dials? | The entry. The others then learn who is an entry from their connections, and the election needs no message of its own. | The others: the same number of connections, but an entry would have to be asked to become one. |
| On which connection? | A second one. | That of the gathers: its writes are paced by up to 60 ms, and a gather would wait behind an answer. |
| Who is an entry? | The ten running coordinators of the best rank. The store nodes' regions rank first. | Hash alone: by calculation, ten entries miss one of five groups of regions in about half of all networks. Each coordinator alone after a loss: that is the full mesh, just when the network is in trouble. |
| How does a network switch? | It upgrades as a full mesh, and the tier starts with network version 4. | Keeping 450 lines of forwarders for the upgrade. [A part of them](upgrade-with-forwarders.md) returned later. |

**A 503 must stay final.** After it, a 404 promises that the query will not be saved. A paused entry could read a request from its socket later.
So a request carries its start on the entry's own clock, which the entry's status messages reveal, and a coordinator reports a failure only once no attempt can be running.
The price: a coordinator that is cut off holds the requests that it had already forwarded for their whole timeout.

## Against the forwarders

Real processes, from a cold start, one run per row. The last two rows have all later changes, so they do not isolate the tier.

| machine | sites, regions; rate, seconds | design | failed | p50, p99 ms | CPU ms per query | mean RSS of a coordinator, MB |
|---|---|---|---|---|---|---|
| 16 saturated cores of a shared machine | 500, 50; 1,000, 15 | forwarders | 35% | 2,020, miss | 15.3 | 134 |
| | | tier, otherwise the same code | 10% | 810, miss | 14.1 | 115 |
| 32 AMD EPYC cores, data in memory | 1,000, 50; 1,000, 20 | forwarders, with the pinning of `f40da842` | 0 | 260, 651 | 23.6 | 165 |
| | | tier, `a508ac91` | 0 | 265, 400 | 23.3 | 131 |

Simulated, 2,000 sites in 100 regions, at `57307e41` and `7b3117a7`, which differ only in the topology. Counts are the coordinators', per query.

| rate | forwarders: messages, writes; p50, p99 ms | tier: the same |
|---|---|---|
| 200/s | 4,219, 778; 201, 215 | 2,608, 933; 194, 216 |
| 1,000/s | 2,579, 157; 227, 246 | 2,339, 150; 254, 286 |

**The tier saves almost no CPU.** That was the wrong guess: the forwarders had already shared most writes. After the first 4 s the two are equal on 32 cores, where the forwarders' p99 was 325 to 358 ms and the tier's 344 to 436.
The tier is kept for the cold start (734 against 399 ms in those 4 s), for memory, for a linear number of failure detectors, and because no coordinator carries another relay's replies.
Its simulated loss at 1,000/s came with links that were paced like the rounds, which [large-rounds.md](large-rounds.md) changed.

## Faults

Simulated, 16 coordinators with 3 entries, 30 queries/s, all three entries lost at once for 10 s. No query of about 500 failed after a kill.
After a silent fault 4 to 8 failed, all sent in its first 2 s. The first version failed 7 to 15 in each case, because it gave waiting requests to a successor that had not yet dialed the relays.

**A slow entry must not be replaced.** At first a timeout sufficed, and 0 to 3 of those queries failed. But on a starved machine 2,000 sites then started with twice the entries, and 92,000 TLS handshakes failed.
A successor now needs the store nodes' verdict, which takes about 0.6 s longer.

At 2,000 sites and 200/s, a region with an entry and a store node was killed or cut off for 7 s in the simulation. No query failed, and p99 from 4 s on was 257 and 292 ms.

A region's outage with a tier passes the limits of `TestOutageFailsNoQuery`. When two killed regions return, no query fails, but the p99 exceeds 300 ms for 5 of 8 seeds, and for 3 of 8 without a tier.
The slow queries spend up to 305 ms in the save, just after two store nodes have restarted, and the tier's hop adds 20 ms. It is a known issue.

**A new entry must have judged the sites.** It reported itself as recovering for a fixed 3 s. If two killed regions returned just then, their sites were neither offline nor attached in its view,
and its queries waited 1 to 1.6 s for them, for 8 of 14 seeds. It now keeps that report, for up to 5 s more, while it awaits a site without a stream. One of those seeds still misses the p99, with 395 ms at most.
