# Coordinators that were cut off together for about 2 s saved escalations

**Found by** the second `deadline` tester, a model.

**Symptom.** Both coordinators of a one-region network lost the store and every site for 1.8 or 2.6 s. They saved 3 and 27 escalations in which healthy sites
were `late`.

**Cause.** They still reached each other, so neither was isolated. The store returned in time for the save, and only 3 s without it counted as an outage.

**Fix.** A query saves no timeout if a read of the roster took over 0.75 s. One that has waited 250 ms reads the roster again, since the cut can begin after
its first read. The cost is that read, and 503 in place of an escalation while the store is that slow.

**Test.** `TestCoordinatorsThatAreCutOffTogetherSaveNoEscalation` in `internal/coordinator`.
