# Four restarted disks were taken for current

**Found by** a model tester, and listed before as a limit.

**How it showed.** Two or four of five disks went back, with the coordinators and the authority, while a current node was down. Saved ids got 404 and were saved again. In one variant the returning node quarantined the only copy of 20 answers, and nothing was suspended. In another, later restarts hid the rollback from it.

**Cause.** Four intact-looking disks sufficed unless somebody objected. The returning node's check was skipped for a foreign disk, and ignored marks with an incarnation above the presumed one.

**Fix.** The recovery needs a client that has kept running. A presumed disk advances its incarnation by 1,024, which keeps the lost sessions' marks recognizable. A foreign member that was silent in a presumption raises the suspension, and its answers are added back. [The design](../store-confirmed-recovery.md) has the options.

**Test.** `TestFourDisksWaitWithoutARunningClient`, `TestRestartedDisksNeedAContinuousClient`, `TestRestartsDoNotHideARollbackFromTheReturningNode`, `TestSimulationWithForks`.

**Cost.** If every coordinator and the authority also restart while a store node stays down, the store waits for that node or the operator. It served after about 7 s before.
