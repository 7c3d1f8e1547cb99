# An overload that its clients sustain

## Problem

40 sites, 8 coordinators and 3 store nodes shared one core, and answered about 480 queries a second. The clients had five other cores, and sent 1,400 a second.
2,000 Go clients then got 0 to 10 answers a second, and calls still failed 6.5 s after the end. A plain client got 75 to 85% of the capacity.

## Cause

A saturated coordinator reads a query after more than 100 ms. The client hedges it, cancels it after 600 ms, and tries the next coordinator, each time on a new connection: about six attempts a call.
Each canceled query returned its credit without a sample, so the window stayed open. The coordinators admitted over three times their capacity, leased quota for it, and finished none.
The clients' retry budget applies once half of the coordinators have failed within 2 s, which a client with one call a second never sees.

An attempt on a new connection costs about a twelfth of an answer here. So more than about two attempts a call take most of the core, even if all are refused.

## Changes

Each row adds to the one above, unless it says otherwise. Cells are the answers a second from the fifth second on, in single runs of 12 to 20 s. Other programs shared the host, and one build's results varied by a factor of two.

| change | Go clients | plain client | Go: last slow or failed call after the end |
|---|---|---|---|
| before | 0, 10 | 362, 402 | over 6.5 s |
| A coordinator refuses a query that waited over 100 ms in its socket, once most have for 300 ms | 48 | | 3 s |
| Each client stops its retries once its refusals have outnumbered its successes for 3 s; not kept | 200 | | 1.6 s |
| Instead, a coordinator that has refused most queries for 1.5 s says `sustained`, with `Retry-After: 3` | 201 | 249 to 365 | 0.2 s |
| `Retry-After: 4` | 233 | 543 | 1 s |
| **A backlog is sustained at once, and such a refusal makes no coordinator suspect** | 341, 153, 239 | | 0.1 to 0.3 s |
| Only the coordinator's part of that, with the earlier Go client | 51, 14 | | 0.7 to 2.9 s |
| The window's limit to the throughput, also in a network that is not busy; not kept | 201 | | 0.4 s |

The client's own estimate is the commit "Prototype a client that stops its retries in a sustained overload". A client with few calls took 10 s to learn what the coordinator knows, and other clients learned nothing.
With `Retry-After: 3`, the plain client tried again 0.25 s before its timeout. Those queries were admitted and abandoned.

The rule in those rows would also have refused the end of one large burst. It now counts only the queries that arrive 200 ms or more after the first delayed one was read.

Holding a refusal, to slow a client that ignores `Retry-After`, was not built. It would also delay the failover from one starved coordinator.

## Result

`oncopool load` on new clusters, alternating twice. Cells are the answers a second, without the first 2 s and the last 3 s. No run saved a needless escalation or a violation.

| load | 9b5498c0 | after |
|---|---|---|
| 1,400/s, Go clients | 8, 8 | 350, 286 |
| 1,400/s, a plain client that ignores `Retry-After` | 293, 185 | 470, 358 |
| 1,400/s, a plain client | not run | 526, 459 |
| failed calls of 2,700 in a cold start at 450/s, plain client | 19, 289 | 308, 828 |

**The last row was a cost,** which [a later change](#transient-overloads) addresses. A cold network is overloaded at that rate for its first seconds, and a call that gets `sustained` no longer tries again when it has warmed up.

## The Python client

Its rules for overload had [shown no gain](bugs/bug-python-hedges-sustain-overload.md#overload-reports). 200 clients sent 1,300 calls a second for 10 s to the changed coordinators:

| client | attempts a call | answers a second |
|---|---|---|
| without those rules; it filled its five cores | 2.85 | 254 |
| **with them** | 1.30 | 375, and over 490 from the sixth second |
| with the Go client's rule for `sustained`, instead of them or beside them | 1.23, 1.29 | 207, 197 |

So the rules stay, and it needs no further one: they already make it wait for `Retry-After`.
The tester's script with a paused region then passed at each of its rates, up to a core that was 99% busy. It ran once.

## Transient overloads

Those rules [failed calls below the capacity](bugs/bug-transient-backlog-fails-calls.md). They now apply only after most queries have been delayed or refused for 5 s, and for as long as a backlog returns within 3 s.
The Go client stops after three refusals instead of two, and remembers that for 10 s instead of 3 s, which should keep its attempts a call about the same.

The network was the same, with one or two cores for the clients. A full CI run shared the host during the last column's runs and some of the first's. Cells are failed calls, of 1,000 to 1,750.

| case | 9b5498c0 | sustained at once | after 5 s |
|---|---|---|---|
| all coordinators pause for 1 s, 250/s, plain client | 0, 0, 4, 441 | 24, 32 | 0, 0 |
| the same at 200/s, Python client | 0, 0, 0, 0 | 20, 57 | 0, 0 |
| the same at 250/s, Go clients | 22 to 506 in ten runs, median 150 | 754, 185 | 26 to 594 in eight runs, median 285 |
| 300/s, 80% in bursts of 50, Go clients | 0, 0, 366 | 16, 34, 14 | 0, 0 |
| a cold start at 350/s, plain client | 50, 104 | not run | 408, 74 |
| two of eight coordinators run a ninth of the time, 250/s, Go clients | 22 of 1,500; 34 of 3,500 | 312 of 1,500 | 37 of 3,500 |

The Go clients fail calls after such a pause with either build, because their hedges saturate the core. In six alternating runs of each, the means were 276 before and 269 after.

**It costs a real overload 4 to 9 s.** These are the answers a second of 1,100/s from Go clients, over whole runs of 12 to 20 s:

| rule | answers a second | second from which the network answers again |
|---|---|---|
| 9b5498c0 | 86 | never |
| sustained at once | 449, 218, 37, 305, 388 | 4 or 5; never in one run |
| a backlog is refused at once with `Retry-After: 1`, and sustained after 1.5 or 3 s; not kept | 72; 110, 58 | never |
| after 5 s, and the client stops at two refusals; not kept | 76, 29, 144, 237 | 8 and 11; never in two runs, in which the clients had one core |
| after 5 s, at three refusals, remembered for 3 s; not kept | 54, 30, 38, 107 | 10; never in three runs, two of them with one core |
| **after 5 s, at three refusals, remembered for 10 s**; the clients had two cores | 201, 235, 189 | 9 to 13 |
| that, and every delayed query is then refused; not kept | 34, 242 | 10; never in one run |

A first version kept the longest gap of 750 ms between two queries of a majority, and its one run never recovered. A trace showed that a saturated coordinator reads no query for up to 2 s.
In that trace, the first 3 s after a pause look like those of a real overload, so an earlier signal would fail their calls.

## What is left

The first seconds answer little, above all for Go clients. Eight entries start with a second of this network's work, and double that before the first slow sample.
The hedges of those seconds starve the coordinators until they take themselves for cut off.
