# An unpublished import hid a holder under another therapy list

**Found by** a model tester. A paused or stopped site imported patients whose drugs were in no listed class. After a change of the list, or by regimen, a suggestion at a coverage of 1 lacked the holder of 300 of 399 patients.

**Cause.** The registered excess compared only the packets of the import's own definition and level.

**Fix.** It also compares every count of the coarse list, which holds under any list and level.

**Cost.** The excess can be larger, so more queries escalate until the site publishes its catalog.

**Tests.** `TestBoundExcessCoversPatientsOfAnUnlistedTherapy`.
