# A revoked or removed site did not exit on SIGTERM

**Found by** the tester of the manual, a model. 6 s after `network revoke` or `network remove`, 12 of 12 sites ignored SIGTERM for over 16 s, and their goroutines grew by 2.5 a second. af72ff6 has it too.

**Cause.** Each new stream verifies the budget register, also one that the coordinator closes at once. That call held the register's lock until its timeout of 2 s, and the dials were faster. The return of the block waited behind the queue.

**Fix.** The store calls of a stream end when it closes. That costs one goroutine per stream.

**Test.** `TestClosedStreamEndsItsStoreCall`.
