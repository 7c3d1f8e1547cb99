# Two token changes hid a rollback of the store

**Found by** the `ops` tester, a model. Every store disk went back to before a `token revoke`, and `token issue` ran twice before the coordinators started. They saw no rollback, and accepted the revoked token.

**Cause.** A coordinator takes any higher version of a register for a successor of the one that it remembers. The operator's commands remembered nothing, so their writes passed the lost version.

**Fix.** Only the `token` commands write the registry. They now keep the coordinators' kind of watermark in `--dir`, and compare the store with it before they write. The first one after a rollback suspends the API.

**Cost.** Two or three more reads of the store's directory and one file write for each command; times were not measured.

**Second fix.** A directory that lacked the lost change still hid it, and other registers could be passed in the same way. Now each holder of a watermark writes a *witness*, a register of its own,
within 1 s after it has seen the directory change. A store that lost the change has lost the witness too, and no other client's write raises it. A list of each register's recent checksums would have changed the store's format.
The witness is under `quota/`, because nodes of the earlier release deny any new prefix. It costs each coordinator at most one register write a second, and each `token` command one more.

**Tests.** `TestTokenCommandReportsRollbackBeforeItWrites` and `TestWritesOfAnotherClientHideNoRollback`.
