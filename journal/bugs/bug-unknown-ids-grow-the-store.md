# Reading unknown ids grew the store without limit

**Found by** the `store` tester, a model, as a regression of the [fences](bug-not-found-then-saved.md): one token left 12,782 records in 12 s. A store node exits on a full disk.

**Cause.** Every first 404 stored a fence, since a majority without a record cannot exclude a vote on the minority.

**Fix.** It can, if it also reports its promises. A writer sends an accept only after a majority has promised, so any majority includes a node that has promised. A read that finds neither a promise nor a record now returns 404 and stores nothing.
Promises are in memory and end with the crash vector. So before a node changes its vector, it stores a *mark* for each promised key without a record: a fence below every ballot.
A node that crashes loses its promises, but its recovery changes the vector of its peers first, and then copies their marks as it copies votes. A cold start copies the votes of every disk, and needs no marks.
Only a submission can now cause a record, and at most one for its id.

Rejected: a rate limit only slows the growth, and turns 404 into 503. A 404 without a fence only when all nodes agree would store fences again while one is down.
A durable prepare would add an fsync and a log entry to every answer. Deleting fences needs proof that no disk or backup holds the abandoned vote.

**Cost.** A change of the vector writes up to 16,384 marks, usually only those of the queries in flight. A node that has more unmarked promises marks them at once.
Nodes store marks from network version 3, so the guarantee covers submissions from then on. A 404 for an unknown id takes 1 round trip in place of 3.

**Tests.** `TestFencingReadsOfUnwrittenKeysStoreNothing`, `TestFailedSaveCannotCompleteAfterThePromisesAreDiscarded`, and `TestSimulationWithFences`, which has a mode in which every accept reaches one node.
`TestDiscardedPromiseWithoutAMarkLetsAnAbandonedWriteComplete` shows that this mode finds the bug without the marks.
