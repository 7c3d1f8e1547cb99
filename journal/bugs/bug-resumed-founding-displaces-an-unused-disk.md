# A snapshot from the first start made a node replace an unused disk

**Open; nothing is lost.** Seed 782334 of `TestSimulationWithMemorySnapshots` fails with "node 0 gave up an intact disk". It was the first failure from seed 700001 on.

**Cause.** Node 2 finished the founding alone, and lost it in a rollback. After a restart of all three, node 0 finished a second founding alone. Node 2 was then resumed from a snapshot of the first, and node 1 adopted that one.
Node 0 yielded, by the rule for [a repeated founding](bug-repeated-founding.md). Its log was empty, and no operation had completed. If the simulation lets it refill, the schedule passes every other check.

**Why it is open.** Without that rule the two foundings would wait for the operator. The simulation's check is probably too strict for a disk without records, but an exemption needs a second reader.

**Test.** `TestKnownIssueResumedFoundingDisplacesAnUnusedDisk`.
