# The backlog of a site

## Problem

A relay must tell two sites apart whose replies take seconds. One has a queue, which the network's load has caused, so a query that needs it gets 503. The other is slow by itself, and the brief requires an escalation.
The relay took both for slow, and let the queue stand: see [the bug](bugs/bug-backlog-saved-as-late.md).

## Options

The simulation has 12 sites at 200 queries/s. Every query needs the one whose uplink carries a share of what two paths use. The figures are for the queries from 10 to 13 s after a pause of 0.9 or 1.3 s, at 60%, with one seed.

| step | result |
|---|---|
| The released code | escalations, or 594 of 594 fail |
| Any site that was heard during the query is shed | Rejected on paper. A site with a constant delay of 3.5 s is heard all the time, and would give 503 without end. |
| Shed unless the slow reply was to an isolated request; a window from the rate of replies | 13 and 25% fail. Three streams carry copies of the same queries, and a window that ends releases all waiting requests in one write |
| The window lasts, and withholds the second path | none fails, medians of 0.9 and 1.5 s. A constant delay gives 503 until the queue has drained: 267 of 500 queries in the existing test |
| A latency that stays within 50 ms of its first value is the site's own | That test passes. 11 of 629 fail, because hedges load the other streams every 5 s |
| The presence lists the backlog, and the entry sends no hedge | none fails, medians of 0.6 and 1.0 s. At 10%, escalations remain |
| **The window grows by one for each reply, and only a reply ends it** | Chosen. No escalation at 10, 20 or 60% with four seeds. Medians at 60% were 0.2 to 1.5 s before its second half |

Wrong guesses at 10%: a base latency that the streams raise for each other, and hedges to the standby. The trace showed a window of 113 after one fast reply, and an idle stream whose window had expired. Each caused one write that took seconds.

## Limits

- A site whose uplink needs over 1 s for the replies of one round is silent meanwhile, like a paused one. At 5%, the rounds from before the first window did that, and an escalation was saved.
- A site that answers later requests, and ignores this one and its retransmissions, is late although it was heard. No queue explains that.
- Waiting requests are sent oldest first. Far above the uplink's capacity, most replies therefore come too late: 60 to 100% of the calls failed at 10 and 20%.
