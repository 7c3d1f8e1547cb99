# A corrupt file stalled two recoveries

**Open.** Seed 702828 of `TestSimulationWithPairedFaults`, with partial recovery and corrupt files, ends without a recovered store. It is the only one of the 6,250 from 700001 on, and its history is linearizable.

**How it showed.** `store-0` and `store-3` are current. `store-4` has an unreadable record, the new member `added-5` is refilling, and `store-1` has restarted with an intact disk. The last two wait for the log of `store-4`.

**Probable cause,** from reading `evaluateRefill`. A damaged node gives up its disk only beside a voting quorum, or if every peer's disk is current. Neither holds, and the peers cannot read its log to the end.
No fix was tried, and the case was not run on processes.

**Test.** `TestKnownIssueCorruptFileStallsTwoRecoveries`.
