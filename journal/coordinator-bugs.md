# Bugs in the entry, relay and roster

The coordinator had end-to-end tests only. They inject one fault at a time, and a timeout costs them real seconds. A review against the
failure rules produced a list of suspected bugs, and each became a test before its fix, except where the table says otherwise.

## The harness

`internal/coordinator/*_test.go` runs six real coordinators, with their TLS transport, and twelve scripted sites in one `testing/synctest`
bubble. Connections are in-memory pipes with delay, a bounded buffer and a pause. The bubble also fails a test that leaks a goroutine.

- `net.Pipe` has no buffer and no delay, so it cannot tell a stuck peer from a slow one. The pipes are channels instead.
- A pause stops a host's bytes, not its timers, and a fake clock never fires late. The stalled-process rule therefore has a unit test only.
- With `-race`, Go 1.26 crashed inside ThreadSanitizer. Goroutines that run already expired timers of one bubble share a race context;
  the crash went away when the pipes stopped creating such timers.

## Bugs

| bug | symptom in the test | fix |
|---|---|---|
| No hedge while fewer than half of the relays had responded, on the theory that this means load. Every entry prefers the first relay of a region, so pausing those three disabled hedging. | An escalation with `site_coverage` was saved after 2 s, although every site had two working streams. | Hedge when every relay that was asked sends nothing at all. Load delays messages but does not stop them. |
| Congestion was measured by responses to open queries. Relays more than 2 s behind produce none. | A growing backlog saved escalations. | A deadline at which fewer than half of the relays have responded counts as congestion. |
| Relays that were never asked counted as reachable. | An entry that reached only the store saved an escalation. | The two fixes above. |
| The fairness rule covered escalations only. | With `timeout_ms` 300, a suggestion was saved while a late site could change its leader. | The rule covers every answer that would still have waited. |
| A site cannot attach without the store, but its 3 s until `offline` ran during the outage. | The first query after the store returned saved an escalation in 60 ms. | No site counts as offline for 3 s after an outage. |
| For a site that it had never seen, an entry started those 3 s at its first query. | After a minute of idling, the first query waited 2 s for a site that had been down all along. | They start when the registration is loaded. |
| An attach that read the registration just before a newer incarnation's roster arrived was accepted. | The old process stayed attached. It is never asked, but counts as online. | The relay checks each new stream against its last roster. |
| Admission did not see overloaded sites. | See below. | |
| Congestion lasts 2 s, as does a gather, and was read at the close. | Review only, then a unit test: congestion at the start of a gather could expire just before its deadline. | Congestion at any time during the gather counts. |
| If the first roster loaded between two checks, a query continued with neither a gather nor an error. | Review only: a nil dereference. | A query waits for the first roster. |

## Overloaded sites

Each site serves 100 asks per second and receives 1,000 queries per second for 8 s. A relay sends a first message on a timer even if no site
has replied, and the entry took that message for a prompt query. Its window doubled, queries left it after the grace, and every ask was hedged
over two more streams, which the cap on repeats does not cover. The changes are cumulative and were not measured alone:

| change | asks at one site after 7.5 s (it serves 750) | query 5 s after the load |
|---|---|---|
| none | not counted | 503 |
| a query stays in the window while most sites are pending | 4,392 | 503 |
| the window grows only when half of the sites reply promptly | 1,875 | 503 |
| hedges wait for half of the deadline while most sites are pending | 1,733 | 503 |
| half of the sites replying over 600 ms late counts as congestion | 848 | answered within 500 ms |

The third change was expected to be enough and only postponed the hedges: with a full window no new query measured the congestion.

Treating "most sites pending at the deadline" as congestion was rejected. Paused sites look the same, and they must get an escalation, not 503.
So if the queues of most sites jump from empty to over 2 s at once, or only a few sites are overloaded, escalations are still saved.

## The simulation

`TestRandomSchedules` draws faults of relays and sites (restarts, resets, pauses, delays, and lost, late, duplicate or invalid replies),
new evidence versions and two queries per schedule. It checks each saved answer against the replies that the sites built, the true
patient counts, and the answer that all available sites would have given. The seed fixes the actions and their times, but not the order of
goroutines within an instant or the jitter of redials, so a failure need not repeat at the same schedule.

It ran after the fixes above and found nothing more: 30,000 schedules (`-seeds 120`) gave 54,761 suggestions, 5,239 escalations and no 503.
Each of these defects, applied with `go test -overlay`, failed all 8 default seeds:

| defect | reported as | latest schedule at which a seed failed |
|---|---|---|
| the merge adds a second packet to the first | a site listed with counts that it did not send | 23 |
| no hedges | needless escalation | 24 |
| the gather closes as `stable` whatever is missing | needless escalation | 10 |
| no check of evidence coverage | suggestion below the coverage | 15 |

## A site's queue outlasted an overload

`TestOverloadedSitesCauseNoEscalationAndLatencyRecovers` failed now and then. Printing a site's queue showed why: a stream that had been idle
still had 128 credits and a short last latency, so it added over a second of work just before the deadlines. Each row adds to the one above.

| change | failed runs | fewest suggestions (500 are required) |
|---|---|---|
| none | 5 of 120 | 471 |
| a minimum credit of 32 for 10 s after a backlog of over 1 s | 5 of 120 | 434 |
| after any backlog, and half the credit from replies | 10 of 180 | 611 |
| credit shrinks with the time to the deadline | 3 of 240 | 621 |
| a third of a second of margin after a backlog | 1 of 360, but a constant delay of 1.5 s counted as a backlog | 583 |
| a backlog needs two changes of latency in a row (chosen) | 3 of 510 | 571 |
| a quarter of the minimum credit for a query with under 1.75 s left | 0 of 360, but 32 of 800 queries failed behind a paused relay | 593 |

In the remaining failures, the query 2 s after the overload took up to 265 ms, against a limit of 100 ms. Before, it took up to 1.9 s.
The queue still jumps by about 60 requests as the overload ends, probably from queries that are rerouted through an idle stream.
