# An id that got 404 became saved without a further submission

**Found by** the `core` tester, a model. A submission ended with 503 in a partition, after a minority of the store had accepted its answer. The majority answered reads with 404, and after the heal a read completed the save.

**Cause.** A read ended on a majority that held nothing, and left no trace that would exclude the minority's vote. A promise would not suffice: a later proposer must still adopt the highest accepted value.

**Fix.** Before a 404, the read gets a majority's durable vote for a *fence*: a record without a value, at a ballot above all that they know. Paxos then never adopts a lower one.
A fence is never marked as chosen, so a later submission outbids it. Its ballot has proposer 0, which no writer uses. Nodes therefore need no new record type, and concurrent readers share a ballot and do not compete.
A later read that finds the fence, and no promise above it, writes nothing. One that finds a writer with a value waits at least 600 ms before it outbids, so that [polling does not starve a submission](bug-polling-starves-submission.md).

Rejected: a 404 only when every node has answered would turn each 404 into a 503 while one node is down, and would miss an accept that is still in a socket's buffer.
A final tombstone with a new key for the next attempt would grow by one key for each read.

**Cost.** The first 404 for [a submitted id](bug-unknown-ids-grow-the-store.md) takes 3 round trips and an fsync in place of 1 round trip, and leaves a record with the id for good. A submission of that id then takes one more round trip.
A fence is smaller than an answer, which any clinician can repeat under new ids without a limit, and it is copied, backed up and restored like one.
An earlier coordinator would read a fence as an answer, so fences start at network version 3. Lookups that no client sees as a 404 do not fence.

**Tests.** `TestFailedSaveCannotCompleteAfterNotFound`, `TestPollingReadersDoNotStarveAWriter`, `TestNotFoundIsFencedFromVersion3` and `TestSimulationWithFences`.
`TestPlainReadLetsAnAbandonedWriteComplete` shows that the simulation finds the bug without the fence.
