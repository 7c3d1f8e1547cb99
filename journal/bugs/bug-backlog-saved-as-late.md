# A site with a backlog on its uplink was saved as late

**Found by** a model tester.

**Symptom.** At 200 queries/s, a needed site's uplink carried 60% of what two paths use. After one pause of 1.3 s, 55% of the queries saved an escalation until the load ended.

**Cause.** A relay took any reply of over 1 s after a silence for the site's own delay. Its credit let the queue grow to the deadline, because it measured gaps within a round, and the site writes a round at once.

**Fix.** See [the backlog of a site](../site-backlog.md).

**Test.** `TestBacklogOfANarrowUplinkSavesNoEscalation` and `TestLinkSchedules` in `internal/testbed/simulation`.
