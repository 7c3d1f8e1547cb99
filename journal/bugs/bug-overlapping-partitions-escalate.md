# Overlapping partitions saved an escalation

**Found by** the cluster simulation, with seed 43,657.

**Symptom.** An entry that lacked most coordinators for up to 750 ms of a query saved an escalation for the sites of a region that stayed cut off.

**Cause.** Only 1 s of silence of most relays counted as isolation.

**Fix.** A query during which most relays are silent for 250 ms, and for twice their usual time, counts its missing sites as shed, and so gets 503. A shorter time would turn the scheduling
delays of a busy machine into errors.

**Test.** `TestOverlappingPartitionsSaveNoEscalation` in `internal/testbed/simulation`, which had expected the escalation.

The seed fails only at 3da7e58, because a schedule's draws depend on the product's messages. `TestScheduleOfOverlappingPartitionsSavesNoEscalation` therefore lists that
run's six faults, with their hosts and times. On af72ff6 it fails for the query's original start, 30 ms before the first partition.
