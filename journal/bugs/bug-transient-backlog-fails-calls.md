# A backlog of 0.2 s failed calls that had 3 s left

**Found by** a model tester of the [rules for a sustained overload](../sustained-overload.md), before their release. After a pause of all coordinators for 1 s, at about half of the capacity,
20 to 57 plain or Python calls failed in each run, against none before those rules. Bursts failed up to 50 calls.

**Cause.** A backlog was `sustained` at once. Its `Retry-After: 4` exceeds a call's timeout, although the queue drained within a second.
The Go client also gave up after two such refusals, which two starved coordinators can send beside healthy ones.

**Fix.** A coordinator refuses no backlog and says nothing of `sustained` until it has delayed or refused most queries for 5 s. The Go client needs three such refusals.
[A real overload ends later](../sustained-overload.md#transient-overloads) for it.

**Tests.** `TestOnlyAStandingQueueInTheSocketsIsRefused`, `TestOnlyALastingMajorityOfRefusalsIsSustained` and `TestCallLeavesTwoCoordinatorsInASustainedOverload`.
