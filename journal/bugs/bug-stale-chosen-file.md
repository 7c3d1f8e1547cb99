# A write from before a restore blocked later recoveries

**Found by** a model tester.

**How it showed.** A coordinator was off during a restore. When it started beside a later recovery on four disks, the store waited for the dead node.

**Cause.** It announced the write in its `.chosen` file as confirmed, without the restore version that the write belonged to.

**Fix.** The file and the report carry that version, and nodes ignore a report from before theirs.

**Test.** `TestColdStartReportsAMissedWriteOnce`, `TestWriteOfThePreviousRunKeepsItsRestoreVersion`.

**Cost.** None.
