# A block that exited with 0 was lost in a restore

**Found by** a tester, a model, and reproduced with the authority's directory on a full tmpfs. `token block` and `token revoke` printed a warning and exited with 0. After a restore of the store from an earlier backup, the block was gone.

**Cause.** `token resume` repeats the entries of `administration.log`, but a failed write of an entry was only a warning.

**Fix.** Both commands still apply the change, and then exit with 1 and ask for a repeat. An unlogged `token unblock` stays a warning, because a restore then only blocks again.
`network revoke`, `remove`, `invite` and `add-site` already failed on the same disk, and nothing reads their entries.

**Test.** `TestUnloggedBlockOrRevocationFails`.
