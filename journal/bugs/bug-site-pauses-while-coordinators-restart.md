# A site that paused while its coordinators restarted failed queries

**Found by** a model that fixed a related bug in the simulation. A model tester repeated it on real processes.

**Symptom.** A needed site paused within about 1 s of the restart of both coordinators of its region. For 1.7 s, every query that needed it got 503, too late for a retry.

**Cause.** A recovering relay awaits each site whose failure no running relay has observed. The backup region's report of the silent stream counted only while the home region was down, and it takes 1 s.

**Fix.** That report also counts while the home relays respond and recover. It still does not count while they are unreachable.

**Cost.** A healthy site whose path to the backup region is cut has only the query's wait to attach to the restarted coordinators. That already held after a restart of over 1 s.

**Test.** `TestSiteThatPausesWhileItsCoordinatorsRestartFailsNoQuery` in `internal/testbed/simulation`.
