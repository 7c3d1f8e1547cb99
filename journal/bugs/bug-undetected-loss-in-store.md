# Losses in the store that nothing detected

The manual and the journal admitted these three; no tester showed them.

**A rollback of every disk while the coordinators are stopped.** Only a running coordinator knew of later writes, so stopping everything, putting snapshots back and starting again reopened revoked tokens and saved ids. A coordinator now keeps the directory's versions and the digest of its latest saved value in `data_dir`, and compares the store with them before it authenticates anyone. That costs one small file write a second while something changes, and two more round trips at a start. Test: `TestRestartedClientReportsRollbackOfEveryDiskOnce`.

**The same, with the coordinators' disks.** The authority now writes a register of its own every second, and reports its loss. It cannot hold back the coordinators, which must start without it, so they can serve for about 3 s before the suspension.
It writes its file only every 10 minutes and when it stops or loses the store, because operators copy that directory while it runs. The cost is one register write a second, also in an idle network. Test: `TestWatcherReportsRollbackOfStoreAndCoordinators`.

If the authority goes back too, only the sites remember anything. They cannot be the judge: a site's evidence is its own unsigned word, so one hospital could suspend the network, and their budgets show nothing of a lost answer from paid packets or of a lost revocation.
With every trusted disk in an earlier state, that state is a valid one (`TestKnownIssueRollbackOfEveryWatermarkIsUndetected`).

**A gap behind the cursors.** A disk from format 1 or from a file-by-file copy can lack a record that no checksum misses. Each node now reads its peers' logs again, slowly and weekly, and copies what it lacks. Resetting the cursors once would have been shorter, but a recovery reads to the head of each log, and would then take hours on a large store. The pause limits the cost to 3,300 lookups a second for each peer; its effect on latency was not measured. Test: `TestComparisonFillsGapBehindTheCursors`.

**A node resumed from a memory snapshot** looked like one that had been cut off, and completed a bare majority with its old state. The two differ in the clock: a resumed machine usually continues its monotonic clock from the snapshot.
Each page of a log now carries the peer's time. An interrupted node whose own clock has lost over 1 s against it recovers as after a restart. A partition or `SIGSTOP` loses no time, so those still need only a bare majority.
The cost: after a frozen virtual machine, or a peer's clock jump during a partition, a store with a minority down waits for one more node. The tests inject the clock; no hypervisor was run.
Tests: `TestNodeWhoseClockLostTimeDoesNotCompleteABareMajority` and `TestNodeThatDistrustsItsMemoryRecoversItsVote`.

Three cases remain (`internal/store/protocol/doc.go`). If the hypervisor advances the clock, or the snapshot is from the end of a recovery, every input of the node is one that it would also get after a pause, so no protocol can tell them apart.
The first could be closed only by never serving on a bare majority after a long pause, which turns a paused node beside a dead one into an outage without end. A surviving connection would need a probe of the peers for every request.
The manual keeps forbidding memory snapshots, and `TestKnownIssueResumedNodeForgetsItsVote` shows the first case.
