# One lost disk deleted a confirmed follow-up

**Found by** a model tester.

**How it showed.** An accept reached one store node, and another coordinator completed the write. After that node lost its disk, 24 of 24 pending follow-ups and 12 of 12 rows of Recent were gone.

**Cause.** Index names travelled only in the first writer's accepts. A repeated submission then listed the name from the single node, and skipped its own write.

**Fix.** The names belong to the value. A node stores them beside the record, and returns them in replies and copies until the value is known to be chosen. They use an extension field, a header flag and a storage prefix that the earlier release ignores, so no network version is needed. A repeated request for a pending follow-up writes its names again, since a failed write can also leave them on one node.

**Test.** `TestCompletedWriteStoresItsIndexNamesOnAQuorum`, `TestSimulationWithIndexNames`, `TestRepeatedRequestIsWrittenAgainUnderItsFirstGrant`.

**Cost.** Each node stores an answer's index names twice, about 80 bytes before compression for Recent's. A repeated submission with a pending follow-up takes one more write.
