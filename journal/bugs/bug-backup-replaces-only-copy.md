# A backup replaced the only good copy of an evidence version

**Found by** model testers. With an earlier version's file lost or damaged, `site backup` to the same file exited with 0, and the audit export by patient then failed for good. Under a new `secret_file` it also replaced, and the rotation deleted, backups that it could not decrypt.

**Cause.** The comparison with the earlier backup covered the head and the logs, and took a file that did not open for worthless.

**Fix.** Before it replaces or deletes a backup, the site authenticates every version in its lineage, and keeps the backup if that has an intact copy of one that fails. It also keeps a file of another secret or site.

**Tests.** `TestFailedFileOperationAndPowerLoss/backup_of_an_older_disk`, `TestBackupKeepsAFileUnderAnotherSecret`. **Cost:** such a backup reads the evidence files twice.
