# A revocation that arrived on a full disk was never stored

**Found by** the `stress` tester, a model. A coordinator's disk was full for 7 s during `network revoke`. After a later restart without the authority, it heard the revoked site again.

**Cause.** The node adopted the list in memory, failed to write it, and reported its number to the authority, which therefore never sent it again.

**Fix.** The node remembers that the list is unsaved, and repeats the write at each refresh of its credentials, every 5 s, with or without the authority. This has no cost.

For a restart before the disk has room again, each node keeps a reserve file of 64 KiB, and a failed write overwrites that in place. Deleting a reserve to make room would race with whatever fills the disk.
Refusing peers until the authority responds would make every start depend on it. A file system that copies on write, or a read-only one, can refuse the overwrite too; the node then has the list after its next contact with the authority.

**Tests.** `TestReloadRepeatsAFailedWriteOfRevocations` and `TestRevocationSurvivesARestartOnAFullDisk`.
