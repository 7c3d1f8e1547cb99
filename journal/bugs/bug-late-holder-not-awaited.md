# A site that was 0.3 s late cost a consultation its suggestion

**Found by** the `record` tester, a model. The only holder of a rare profile was late. The gather closed after 125 ms and saved `evidence_coverage`,
on which a consultation does not broaden, and every retry returned that answer.

**Cause.** The closing rule waited only for sites that could give 3 packets. It ignored that a site's absence adds a reason.

**Fix.** A gather also waits if the pending sites would meet an evidence coverage that is not met. If they were shed, the query gets 503.
This is no part of a recomputation, so it applies under method version 2 too.

**Cost.** Such a query waits until its deadline if the holder stays silent.

**Tests.** `TestEscalationWaitsForTheOnlyHolder`, and `TestUnheardSites`, in the cases "a late holder would remove a reason" and "a shed holder would remove a reason".
