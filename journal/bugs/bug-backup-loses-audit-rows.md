# A backup replaced the only copy of audit rows

Found by the second `site` tester, a model. After a rollback of the disk, or a flipped bit in the ledger, the scheduled `site backup` exited with 0 and replaced a file with 6 release rows by one with 0 or 1.

The command compared only the evidence versions of the disk and the file. It now also requires each intact frame of the file's ledger and audit log on the disk. A file of `audit/` may be absent if a later one is present, since operators archive those.

The command reads the earlier file's logs and the disk's once more; that was not measured. After a real loss of rows it refuses that file until the operator names another one, also after `--discard-guard-history`.

Test: `TestBackupKeepsAFileWithLostAuditRows`.
