# A site took a failed read for an absent or damaged file

**Found by** a model tester. After one EIO, `site backup` replaced and `site refresh` deleted a backup with the only copy of audit rows, `site audit --patient` omitted the packets under an earlier id, and a refresh called a valid export refused.

**Cause.** Decoders report a failed read as bad content, and the callers went on without the file.

**Fix.** `durable.ReadChecked` returns a failed read whatever its decoder made of it, and `durable.IsSystemError` separates such errors from absence and damage.
The same mistake was in the start (settings, checkpoint), the import (head, previous version), rebuilds (paired and reverted versions), attestations, the time of the last backup and the cached warning about unread terms.
`site restore` still replaces settings that it cannot read, since that is its purpose.

**Test.** `TestFailedFileOperationAndPowerLoss`.
