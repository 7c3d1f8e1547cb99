# For about a second after a partition, gathers expired at once

**Found by** a run of the Go client under single faults, by a model.

**Symptom.** After a cut of 5 s had healed, some queries got 503 within 0.2 s although every relay and site responded. About one heal in 15 failed a call.

**Cause.** The entry subtracts the round trip from the time that it gives a relay. The heartbeats that the cut had delayed showed a round trip of seconds, which
left no time.

**Fix.** It subtracts at most 250 ms, or the shortest round trip ever if that is longer. On a link with a longer queue, a final status can now come too late,
which gives 503.

**Test.** `TestHeartbeatsThatAPartitionDelayedLeaveTheSitesTheirTime` in `internal/coordinator/entry`.
