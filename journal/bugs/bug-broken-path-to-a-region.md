# One failed path between two regions saved escalations in both

**Found by** the tester of the core under load, a model.

**Symptom.** With five regions, only the path between one and its backup region dropped packets. From then on their coordinators saved escalations with healthy
sites as `late` or `offline`, while the other six gave suggestions.

**Cause.** All three streams of a site end in those two regions. The entry reached most coordinators, so it was not isolated, and it could not tell the broken
path from the region's outage.

**Fix.** An entry that hears no relay of a region asks up to three coordinators of other regions to probe it. If one gets a response, the region's missing sites
count as shed, so the query gets 503 and the client uses another coordinator. A list of reachable peers in the presence was rejected: it stays outdated for 3 s
after a real outage, and every query would fail meanwhile. The cost is up to 12 small calls a second per entry while a region is silent. A coordinator of the
second release neither probes nor answers a probe.

A report counts only if it began in the query's first second. Without that limit, 2 of 865 calls failed as a region's cut healed, because a witness reconnected first.

**A later find** by another tester of the core, a model. With six regions, one lost its paths to three others, and one of those saved 28 escalations in 14 s. Its three
witnesses were always the same, and all were cut off too. An entry now asks one coordinator of each region that it hears, up to 32. The same run then saved none.
The cost rises to 120 small calls a second per entry with 30 regions, while a region is silent. Rotating three witnesses was rejected, since it needs seconds to find the right one.

**A third find**, by the `core` tester, a model. If only the second coordinator of a region kept its path, 315 of 608 queries saved an escalation. An entry now asks every coordinator that it hears, up to 64, first one of each region.
That doubles those calls. Above 64 coordinators, a path that only an unasked one has still looks like an outage (`TestKnownIssueUnaskedWitness`). Asking all of them was not tried, since the calls grow with the square of their number.

**Tests.** `TestEveryHeardCoordinatorIsAWitnessUpToTheLimit` in `internal/coordinator/entry`; `TestBrokenPathToARegionSavesNoEscalation` and `TestFailureOfSeveralPathsSavesNoEscalation` in `internal/coordinator`.
