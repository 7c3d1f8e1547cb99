# Redundant requests overloaded one slow site

**Found by** a review of the rebuilt query path, by a model.

**Symptom.** A site whose capacity was a third above the query rate gave 503 to most of the queries that needed it.

**Cause.** It got the second path's copy and each waiting query's hedges too. A relay stopped those only if most of its sites replied late.

**Fix.** A relay that sees four rounds in a row each queue for longer withholds the second copies from that site for 5 s, and says so. The entry then sends no
hedge, unless the first path is unresponsive or its stream silent. It also waits for that report before any hedge; without this wait, half of the queries still
hedged, and some got 503.

A threshold on the latency alone was tried first. It took a constant delay for a backlog, and `TestRandomSchedules` found a needless escalation. In the
simulated case all 751 queries now get a suggestion within 340 ms, from 815 requests. The cost is one path for such a site.

**Test.** `TestRedundantRequestsDoNotOverloadOneSlowSite` and `TestSiteWithABacklogIsHeardAfterItsFirstRelayPauses` in `internal/coordinator`.

**The rule missed a backlog.** The copies of the two paths alternate in a site's queue, so the latencies of one stream rise in a zigzag, and four rises in a row could take a second to come.
By then the hedges had tripled the site's load. With sites at three quarters of their capacity, the slowest query took over 780 ms in 25% of 320 runs, and 1% had a 503.
The relay now counts the rounds that raise the queue's peak, consecutive or not. The slowest query of 240 runs took 330 ms.
