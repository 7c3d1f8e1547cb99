# A change took effect without an audit row

**Found by** a model tester. On a read-only `data_dir`, `site budget --limit` failed, but the store kept the higher limit and the log never got its row.

**Fix.** Refusing every change would also refuse a withdrawal. So the swap that makes the change saves the row in the settings, and the site logs it once the disk works.
`TestFailedFileOperationAndPowerLoss` then found the same for a pause without the store, whose markers now hold such a row.
The row of `--limit` now also says that it ends the yearly allowances, which was a known issue.

**Tests.** `TestFailedFileOperationAndPowerLoss`, `TestAuditStatesTheEndOfAnAllowance`.
