# Three rollbacks that were or could be detected suspended nothing

Found by the `store` and `recovery` testers, both models. In each case a revoked token worked again.

**A rollback to before a restore.** A coordinator reports a rollback by publishing its version of `directory/restore` plus 1. After a restore that version is a time in milliseconds, and the rolled-back nodes refused it for leading theirs by over 1,024. They now accept any version of that entry up to their clock plus a day. Publishing the store's own version plus 1 would have been simpler, but the running coordinators would then write higher restore ids into registrations than the store has.

**A rollback of the directory alone.** The client checked only its latest saved value. Its mirror skips versions that it already has, so it hid every later revocation, block and roster change until the register passed its old version. A node on an old disk has a new session and lists its whole directory anyway, so the mirror now compares those lists with its registers. That takes no further request. It costs a version and a checksum for each entry and node in each client.

**`store init` after the loss of every disk.** The command could not tell that from a new network. A node that has voted now leaves `store-founded` in its credentials directory, and the authority sends that mark to a node on a new host. With it, `store init` writes an empty backup.

Tests: `TestClientReportsRollbackToBeforeRestore`, `TestReaderReportsRollbackOfTheDirectory` and `TestInitializeAfterLossOfTheStoreReportsIt`. The simulation fails if a mirror reports a loss under tolerated faults.
