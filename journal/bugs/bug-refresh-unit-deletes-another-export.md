# The refresh unit deleted the export of a manual refresh

**Found by** a model tester, who ran the unit's commands. The scheduled run failed at the lock, its `ExecStopPost` deleted the other run's export, and that run was reported as refused.

**Cause.** The cleanup took no lock.

**Fix.** It runs under `flock`, and does nothing while another refresh holds the lock.

**Test.** `TestUnitDeletesOnlyAnAbandonedExport`. Neither ran under systemd.
