# Refusing early

## Problem

A coordinator that was cut off held each request for its whole timeout. Its 503 left after 3.002 s, so a client without hedges could not retry in time.
With one region of five cut off for 7 s at 50 queries/s, 13 responses took over 3 s.

## Options

| option | finding |
|---|---|
| Refuse once a store majority has been silent for 1 s | Rejected on paper. When the store itself stalls for 1.3 s, every coordinator would refuse queries that succeed today. |
| Use the state of the store's connections | Rejected on paper. A recovering node replies at once, and serves nothing. |
| **The age of the oldest unanswered read of the directory, with two limits** | Chosen. If most coordinators are silent too, the fault is local, and 0.75 to 1 s is enough. Otherwise the coordinator waits 1.75 to 2 s. |

Two liveness polls must agree. After a pause of the process, the first one runs before the replies in its sockets are read.

With the change and a margin of 100 ms, no response of 703 took over 3 s. But 8 still took 2.9 s: they waited for the requester's profile count, before the entry.
That wait now ends with the outage too.

## The end of a partition

The early refusal made the end of an outage later for a client without retries. After a cut of 14 s, two of three store nodes reconnect within 1 s, and then wait 1.5 s for the third.
Release 26a3691 held the requests of that time and answered them. Now they got 503 at once, which a reproduction of an earlier fault noticed in only some of its runs.

| build | start of the last failed request, after the heal |
|---|---|
| 26a3691 | 0.5 to 1.5 s in 5 heals |
| refusing at once | 1.6 to 2.4 s in 7 heals, 5 of them over the reproduction's 2 s |
| **no outage for 2 s after a majority has reconnected** | 0.5 to 1.4 s in 10 heals |

The connections' state still cannot show that the store works, but their age shows that it is about to. If it then does not recover, those queries get their 503 up to 2 s later.

## The hedge of a slow query

A client that completed other calls at a coordinator took it for overloaded, and never hedged there: a query that waited for a late site failed if the coordinator was lost after 1.2 s.
A client with few calls made the opposite mistake, and hedged into an overload. Each heartbeat now says `ready` or `overloaded`. On a fake clock, 60 of 60 waits
are hedged, and none in an overload. The added load is that of the queries that take over 1.2 s without an overload.

## Keys of a sign-in provider

A coordinator that restarted while a provider was down had no keys for its tokens.

| option | finding |
|---|---|
| The authority publishes the keys | Rejected: it is a command, and does not run when a provider rotates its keys. |
| One register that all coordinators write | Rejected: one compromised coordinator could make the others accept its key. |
| **A register per coordinator and provider, which only that coordinator may write** | Chosen. It is used only after the provider has failed a request, and for 24 hours at most. |
