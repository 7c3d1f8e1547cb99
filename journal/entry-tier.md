# An entry tier

## Problem

With [forwarders](forwarding.md) the connections were linear, but every coordinator was still an entry. At 100 regions that meant 40,000 channels,
200 failure detectors that each followed every site, and 200 store clients with one query a second each, so that almost no write was shared.
A forwarder could also speak for another relay. Commit `02f95657` is the last one measured with forwarders.

## Decision

Ten coordinators are entries, and the others forward whole requests to them. [The architecture](../docs/architecture.md#entry-tier) has the rules.

| question | chosen | not chosen |
|---|---|---|
| What is forwarded? | The HTTP request after authentication. Limits, follow-ups, status and attestations then run only at entries, unchanged. | The backend's query: the first coordinator would decode and render the answer again, and still call every other for limits and genes. The request with its token: a token file is local, and an entry would see every token. |
| Who dials? | The entry. The others then learn who is an entry from their connections, and the election needs no message of its own. | The others: the same number of connections, but an entry would have to be asked to become one. |
| On which connection? | A second one. | That of the gathers: its writes are paced by up to 60 ms, and a gather would wait behind an answer. |
| Who is an entry? | The ten running coordinators of the best rank. The store nodes' regions rank first. | Hash alone: by calculation, ten entries miss one of five groups of regions in about half of all networks. Each coordinator alone after a loss: that is the full mesh, just when the network is in trouble. |
| How does a network switch? | It upgrades as a full mesh, and the tier starts with network version 4. | Keeping 450 lines of forwarders for the upgrade. |

**A 503 must stay final.** After it, a 404 promises that the query will not be saved. A paused entry could read a request from its socket later.
So a request carries its start on the entry's own clock, which the entry's status messages reveal, and a coordinator reports a failure only once no attempt can be running.
The price: a coordinator that is cut off holds the requests that it had already forwarded for their whole timeout.

## Faults

Simulated, 16 coordinators with 3 entries, 30 queries/s, all three entries lost at once for 10 s. No query of about 500 failed after a kill.
After a silent fault 0 to 3 failed, all sent in its first 2 s. The first version failed 7 to 15 in each case, because it gave waiting requests to a successor that had not yet dialed the relays.

A region's outage with a tier passes the limits of `TestOutageFailsNoQuery`. When two killed regions return, no query fails, but the p99 exceeds 300 ms for 5 of 8 seeds, and for 3 of 8 without a tier.
The slow queries spend up to 305 ms in the save, just after two store nodes have restarted, and the tier's hop adds 20 ms. It is a known issue.
