# One of two coordinators saved escalations after it had been cut off

**Found by** the `network` tester, a model.

**Symptom.** For up to 1.7 s after a partition healed, the coordinator that had been cut off saved escalations in which healthy sites were `late`.

**Cause.** An entry was isolated only below half of the coordinators, and it counts itself. One of two is never below half. Its store connections returned
before its sites' streams.

**Fix.** At exactly half, the sites and the store decide: the entry is isolated if a query has heard under a quarter of the sites after 1 s, or if the store has
just returned, and for 5 s afterwards. Treating every even split as isolation was rejected, because a network of two would then never escalate while one machine
is down. The cost is 503 in place of an escalation while half of the coordinators and three quarters of the sites, with half of those of every region, are really down.

**Test.** `TestOneOfTwoCoordinatorsEscalatesOnlyIfItHearsSites` in `internal/coordinator`.
