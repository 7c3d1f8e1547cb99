# A standby lease for each requester

## Problem

A coordinator without a [lease](requester-limits.md) counts a profile in the store before it asks any site. That takes two round trips to a majority for a new requester,
and three otherwise, because the first swap only learns the register's version. In a [fault check](fault-check-regions.md), 397 of the 399 requests over 300 ms had this phase.
A coordinator lacks a lease at a requester's first query, after a failover or a restart, and for most queries behind a load balancer that rotates.

## Options

| option | finding |
|---|---|
| Read the register, and swap during the gather if there is room | Not built. It saves one or two round trips. But K coordinators can each read the same room, so a burst reaches the sites with up to K profiles over the limit, and a crash leaves one uncounted. |
| The same without the read, for a requester who is not listed as near the limit | Not built. It alone would take the first query to no round trip. It needs the last K profiles to wait until every coordinator has stopped doing so, a mirrored list with expiries, and rules for lowered limits, restores and existing histories. A crash still leaves a release uncounted. |
| Learn the version from the nearest store node first | Not built. It saves part of one round trip, and adds one for a new requester. |
| A swap in one round trip | Not built. It needs a fast quorum of four of five nodes, which is slowest exactly while one has failed. |
| The client also signs in at its second coordinator | The Go client does. It needs no call at all, but helps no other client. |
| **One more entry, chosen by the requester's hash, holds a lease of 4** | Chosen. Any coordinator spends it with one call, in a race with its own swap. It is an ordinary lease, so the argument for the limit is unchanged. |

A coordinator that takes or renews a lease tells the standby. A standby that is being used renews like any holder. The coordinator that was helped takes its own lease meanwhile, if the requester has 64 profiles left.

## Measurements

120 small sites in 10 regions, up to 80 ms apart, on 16 cores; 200 queries a second; the two builds ran alternately.

A plain HTTP client sent each query of 200 requesters to a random coordinator, without a sign-in. Three runs of 12 s each, in ms:

| | without: p50; p99 | with the standby: p50; p99 |
|---|---|---|
| later queries, from 4 s on (1,598) | 235 to 236; 401, 419, 423 | 186; 284, 286, 288 |
| their quota phase | 88; 247 to 270 | 38; 130 to 135 |
| a requester's first query (200) | 222 to 243; 294, 322, 513 | 231 to 235; 302, 482, 484 |

With the Go client, whose 2,000 requesters sign in, both coordinators of a region and a store node were killed. In two runs each, no query of either build waited for its quota.
The p99 was 197 and 198 ms without the standby, and 198 and 206 with it; that of the region's 298 queries was 299 and 303, against 332 and 359.

## Cost, and what remains

- A sign-in or first query costs one more swap, in the background. A standby's crash forfeits its lease, like any other.
- **A requester's first query without a sign-in still waits for two or three round trips.** Only the first two options remove that, and both let a site release a packet before the count is durable.
- The call takes up to the round trip between two regions, so a client that stays at one coordinator is still faster.

## Wrong guesses

The first measurement used the Go client, and showed no quota phase even without the standby: its second sign-in had already covered a failover.
The first version told the standby only at a sign-in or renewal, which left out the rotating clients that need it most.
