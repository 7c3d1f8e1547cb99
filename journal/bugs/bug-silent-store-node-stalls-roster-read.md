# One silent store node stalled roster reads for 2 s

**Found by** the `record` tester, a model.

**Symptom.** With one of five store nodes paused, some roster reads at healthy coordinators took 2 s. If a needed site was late too, the query got 503:
38 of 7,560. With the same node killed, none did.

**Cause.** A directory round wrote back another coordinator's lease recall, which it may not write. Two nodes held the entry and two refused it.
That is neither a majority nor three failures, so the round waited for the silent node until its 2 s timeout.

**Fix.** A round is stalled once a majority has replied to its write-back without deciding it. After 50 ms, the delay that follows a failed round,
its callers join the next round, and also keep waiting for their oldest one. What completes a round is unchanged.
The cost is further rounds while a write-back waits for a distant node.
Abandoning the stalled round was tried: while entries keep changing, a read that needs a distant node then no longer ends with that node's reply.

In one run of each build with 18 sites, 6 regions and one late site, 10 of 2,520 queries got 503 before the fix, and none after it.
The tokens are such an entry too, but 84 runs of `token issue` during the pauses stalled no read in either build.

**Elsewhere.** `PeekRegister` chose the nearest node although it was silent, so each catalog read waited 5 s. It now skips a node that has not replied for 1 s.
Proposals already back off once a majority has reported, and listings ask each node independently.
A proposal's own publication is not refused in this way, because only an entry's writers read its register.

**Tests.** `TestRefusedWriteBackDoesNotWaitForASilentMinority` and `TestPeekAvoidsASilentNode` in `internal/store/storeclient` fail without the fixes.
`TestStalledRoundsConfirmNothingAndArePaced` and `TestStalledRoundCompletesThroughSlowNodes` check what must not change.
