# A returning node did not report a rollback if the lost history had also recovered without a node

**Found by** `TestSimulationWithForks`, seed 77751.

**How it showed.** Three of five disks went back, and the store served on four disks without some answers. The fifth node brought the answers back, but the API was not suspended.

**Cause.** A presumed disk advances its incarnation by 1,024, so that the marks of lost sessions stay below it. The lost history had taken the same step, and its marks looked like those of later restarts.

**Fix.** A mark also names the latest presumed session that leads to it. A mark within one step of a presumption that names another session refutes it.

A lost history with two or more presumptions needed nothing. I added a rule for it, and removed it when its test passed without it: that history's vector stops every voter, and the cold start reports the loss.

**Test.** `TestLostPresumptionDoesNotHideARollback`, `TestReturningNodeRefutesPresumptionAfterLostPresumptions`. Both fail without the comparison.

**Cost.** 27 bytes for each mark in a pull, once its node has been presumed. A node of the earlier release drops the field, which then counts as unknown.
