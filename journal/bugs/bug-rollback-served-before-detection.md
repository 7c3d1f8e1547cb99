# A rollback was served until the authority noticed it

**Found by** a model tester, and listed before as a limit.

**How it showed.** After the store and the coordinators went back, saved ids got 404 for about 3 s before the suspension.

**Cause.** The authority could check the store only once it served.

**Fix.** Clients report their latest writes to recovering nodes. A cold start that lacks one raises the suspension before it votes, and waits 1.5 s for reports unless a running client has confirmed the disks. The window remains if the authority starts after the store, or cannot reach it.

**Test.** `TestColdStartReportsAMissedWriteOnce`.

**Cost.** A cold start without a running client takes 1.5 s longer.
