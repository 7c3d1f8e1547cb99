# A coordinator's wrong clock or partition changed a requester's allowance

**Found by** the author of the limits and the `core` tester, both models. Each distinct wrong clock granted another allowance, and a fast one locked the account out.
Three partitions of 12 s cost a clinician 48 of 150 profiles.

**Cause.** Each coordinator dated admissions by its own clock. And one that lost all connections gave up its leases, because it could not tell a partition from a memory snapshot.

**Fix.** Store nodes report their clocks, and the limiter uses the median of a majority, measured every 10 s. The same measurement tells the two faults apart:
a resumed process has lost time, either in a gap of its own timer or against the store's clock. If neither shows 3 s, it returns the leases when the store is back.

**Cost and limits.** One small call to each store node every 10 s. A snapshot that resumes within 3 s of being taken passes as a partition, and can leave one lease's profiles uncounted.
A wrong clock on most store nodes still shifts the days, for all coordinators alike. Until most store nodes run this release, the old behavior holds.

**Tests.** `TestOneWrongClockDoesNotMoveTheStoreClock`, `TestPartitionIsContinuousAndAResumeIsNot` and `TestPartitionCostsNoProfile`. No process was run with a wrong clock.
