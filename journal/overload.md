# Overload, and when a gather is fair

## Problem

At ten times capacity memory must stay bounded, latency must recover within 5 s, and no query may be saved as an escalation merely because
the network was busy. A saved answer is permanent, so a 503 is better. But a paused site must give an escalation and not a 503, and from the
entry the two look alike.

## First attempts

Three feedback loops turned a busy network into a collapsed one. Clients hedged every query that took 600 ms, which tripled the load; they now
hedge only a coordinator that completes nothing. Entries hedged late relays, which woke a second stream at each site. And 60 entries each
admitted 1,024 queries at once; the window now starts at 48. Under load a `stable` close also saved needless escalations (13 of
18,000), since the rule assumes few late sites. Escalations now wait while many are late, which left 0 to 3 per overloaded run.

At 10 to 14 times the capacity of a 15-site cluster on 2 cores, the `overload` fault failed: 11 escalations were saved at the deadline, each with
whole regions late, by entries that were not congested themselves. An entry now refuses to save one when no relay of a late site responded in time.
The same seed then passed, but another seed at 7,000/s still saved 4, so that did not fix it. In those runs 1% of queries or fewer succeeded, and latency took
7 to 10 s to recover.

## Refuse cheaply, and retry less

15 sites, 10 coordinators and 5 store nodes pinned to 2 cores, which hold about 700/s. The overload lasts 10 s. One run per row:

    go test ./internal/testbed/endtoend -run 'TestFaultSchedule$' -v -executable PINNED -faults overload -overload-rate 7000 -hold 10s -settle 8s -seed 32

| build | rate, seed | answered | timeouts | 503 | p99 normal again after | generator's memory |
|---|---|---|---|---|---|---|
| before | 7,000, 32 | 864 | 40,210 | 28,926 | 6 s | 1,763 MB |
| after | 7,000, 32 | 7,551 and 7,117 | 0 | the rest | 1 s | 620 to 660 MB |
| after | 10,000, 31 | 8,810 | 0 | the rest | 2 s | 865 MB |

None of these saved a needless escalation; an earlier run of the first row had saved 4. Three changes went in together, and were not measured alone:

- **The client has a retry budget.** Each call had made about nine attempts. A plain token bucket, as in gRPC, was rejected: one coordinator that loses
  the store fails hundreds of open calls at once, and all of them must be retried. The budget applies only while over half of the coordinators fail.
  Sharing `Retry-After` between calls was rejected too, since thousands of waiting calls would rush at each coordinator whose time has passed.
- **A full coordinator refuses before it reads the token or the body**, and queues at most 384 requests instead of 2,048.
- **The fairness rule below.**

Capping HTTP connections, the first guess, was not needed: once refusals are quick, clients abandon no connections.

## One rule for a late site

The entry had one special case per finding: a short wait, a stall, congestion, a site that no relay had asked, and two thresholds for a premature
escalation. The 4 escalations passed them all, because a relay had responded once and starved afterwards.

The entry now sends each relay of a late site a final request without sites, about 550 ms before the deadline. A relay reads its sockets in order, so a
response shows that it has forwarded whatever the site sent. The first version listed the late sites in that request. It asked them up to three more
times, and `TestOverloadedSitesCauseNoEscalationAndLatencyRecovers` failed.

The same change fixed the calls that [missed 3 s](independent-fault-check.md) when a host failed. The wait now counts from the request to the relay, a slow save no
longer makes a gather unfair, and a retry spends three quarters of its time on the gather instead of two thirds.

## Escalations that closed too early

An escalation may close as `stable` if the late sites probably hold no patient. With one late site in 2,500 queries that is harmless. In a cold burst
many sites wait for an fsync, and up to 3 such escalations per run were needless.

| design | result |
|---|---|
| wait for the deadline whenever a late site could cure it | rejected unbuilt: with a paused site those queries take 2 s |
| wait until the site has answered none of this entry's queries for 1 s | built (fba7c3f). Wrong under load: suggestions close before a slow site replies, so the entry never saw it answer |
| wait until the site's relay reports that it has answered no ask for 1 s | kept. The relay sees every ask, and sends the list with its presence |

The `load` command had hidden some of these. When it could not read `/proc` it took 190 healthy sites for down, which excused their absence.

## Bugs found afterwards

Rounds at the relay ([capacity.md](capacity.md)) made the overloaded-sites test fail in 12 of 20 runs. A window shrank by 30% per signal, but with a
backlog beyond the deadline the signals came only every 2 s. It now collapses when most sites miss a deadline during congestion, and 30 of 30 runs passed.

An independent review then found these, each with a test that fails without its fix. It also found that the tests of the new rule had lost two cases of the
test that they replaced, and restored them. Removing any of 22 rules now fails a test.

| bug | fix |
|---|---|
| An escalation gave up on a site that was silent for 1 s because of load. | Silence does not count during congestion. |
| A site that had been silent a minute earlier was not awaited. | A relay without open queries clears its marks. |
| With slow links to sites, one paused site looked like congestion, and up to every query got 503. | Relays report their sites' round trip, which raises the thresholds, and forward half of the replies early. |
| With one region and slow links, a paused relay failed 76 of 200 queries. | A hedge is timed from its own request. |
| A first round of over half the deadline counted as a stall. | The margin is capped. |
| The latency estimate started at 0 on slow links, so a healthy site got 4 asks. | It waits for the first measurement. |
| A call whose hedge the retry budget refused never hedged. | It tries again. |

These still failed then: round trips of 340 ms between coordinators and 180 ms to sites at 200/s (up to 22% get 503),
460 and 240 ms at 200/s (75%) or 7/s (1 of 26), and 460 and 320 ms when idle (1 of 14). The design assumes 80 and 20 ms.

## A second outage of one host

The [sixth fault run](independent-fault-check.md) had 196 refusals of a gather as unfair while one host was cut off, nearly all under one-way partitions. Our guess
was that messages from the cut-off side kept its relays looking responsive. But a simulated two-way outage gave the same refusal if an earlier fault came before it, and that run had its host faults in a row.

A region's second relay is asked only during a fault, when replies are slow, so the entries kept a latency of hundreds of milliseconds for it. In the next fault they
waited twice that long before they asked the backup region, which then had less than 1 s. Nine cases combine three timeouts with a region that was healthy, slow, or faulty earlier:

| change | cases that pass | a suggestion through the backup region after an earlier fault |
|---|---|---|
| none | 4 | 1,005 ms |
| a latency report expires after 3 s, and the sites' round trip replaces it | 6 | 405 ms, but an idle entry with slow sites then failed 21 of 800 calls in another test |
| every route is asked 1.1 s before the deadline, and gets the final request | 9 | 955 ms |
| that, and the report of a relay outside the plan is forgotten (kept) | 9 | under 500 ms |

## Long round trips

We expected the remaining failures on slow networks to need thresholds relative to each relay's response time. A matrix of 120 simulations with one node down
(five pairs of round trips up to 460 and 320 ms, three rates, two sizes, four faults) showed otherwise. After the changes above 14 failed, with 7 to 200 of 800 calls each,
and all of them at 200 queries/s. A window of 48 admits only 60 queries/s at a latency of 800 ms, so the rest queued until too little of their time was left.
With an initial window in proportion to the round trip, all 120 passed in three runs. Nothing changes up to 100 ms.
