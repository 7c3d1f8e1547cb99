# A backlog that ended just before the deadline left its site late

**Found by** `TestLinkSchedules` on further seeds. In 4 of 300 schedules from seed 9001, a burst met a site with an uplink of 2,000 bytes/s, and a query was saved as an escalation with that site `late`, although the site kept sending.

**Cause.** The entry asked whether a relay reported the site's backlog at the instant of the deadline. A report that ended shortly before it did not count, although the query's request had had no time since.

**Fix.** The entry remembers when each site was last reported with a backlog. A site that works at the deadline, and had a backlog at any time of the query, counts as shed, so the query gets 503.

**Test.** `TestBacklogThatEndsBeforeTheDeadlineSavesNoEscalation` has two of those schedules, which fail without the fix.

**Wrong guess.** We expected this to be the only cause, and 2 of the 300 schedules still failed. In both, no relay reported a backlog during the query: in one the relays found the site unresponsive, and in the other they reported only a timeout.
[That was the relay's rule](bug-backlog-with-few-acknowledgements.md) for an advancing queue.
