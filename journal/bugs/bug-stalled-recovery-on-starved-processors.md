# A store beside a dead node stayed `recovering` after a restart on starved processors

**Found by** `TestFourIntactDisksRecoverWithoutTheFifth`, `TestRollingRestartOfABareMajority` and `TestBackupOfAnotherStoreChangesNoConfirmedWrite`, under the race detector on a starved machine.

**How it showed.** Nodes waited for the absent one until the test's timeout, and a backup ended with "connection reset by peer". Stopping the test process at random for up to 4 s
repeated the first in 4 of 6 runs and the second in 1 of 6. The first guess, a broken witness or heartbeat, was wrong: both already count intervals and not time.

| cause | fix | test |
|---|---|---|
| A stopping node sealed its disk with the peers that voted in its last poll. One late reply, or a pause before the first poll, left none | It polls first, and names the best peers that complete a quorum. Any choice is safe | `TestSealNamesTheBestPeersThatCompleteAQuorum`, `TestCleanRestartBesideASlowPeerOfABareMajority` |
| A peer with an fsync of 3 s counted as stopped, so the node saw no majority to keep and left without a seal | That peer counts as running | the same |
| An interrupted node whose recovery outlasted 8 s left without a seal | It seals the incarnation in which it voted. Once it has claimed the next one, it waits for the end of the recovery | `TestSealOutlastsASlowStop`, `TestSealWaitsForTheRecoveryOfAClaimedIncarnation` |
| A node that took 1.5 s to exit recovered under its own seal, which voided it | A sealed run ends no collection | `TestSealOutlastsASlowStop` |
| A client that was paused for 3 s after it had confirmed the disks withdrew that confirmation, although the disks were the same | The node keeps the confirmation, and its writes, until a peer has another session | `TestPauseOfAClientKeepsItsEarlierReport` |
| A backup's connection was closed if one probe of the peers took 2 s | The call waits up to 30 s, and then names the cause | `TestBackupWaitsForSlowPeers` |
| A starved node counted its own delay as the silence of a peer or a client | Those timeouts count steps of 100 ms in which the process ran | `TestRunTimerOmitsAPause`; `TestSecondProcessWaitsUntilFirstStops` failed on 2 starved cores before |

**What stays.** A client that is paused for 3 s between the store's last reply and its first report confirms nothing, because the store can have served and gone back in that time.
The test of four disks assumed that its process has no such pause. Its client now has a clock that omits the pauses of the whole process.

Sealing a claimed incarnation was rejected on paper: a second process on an older disk can vote under the same number, and the seal would still apply.

**The tests' own cost.** Pebble's crashable disk in memory copies a whole file at each sync, which is quadratic for a log, and touches each written byte under the race detector.
`TestConformance` spent most of its time there, and ran into its timeout. A waiting recovery also pulled 100 times a second from each peer; it now slows to 10.
At most 8 tests now run at once. On 2 cores with up to 60% steal, the package passed under the race detector with random stops of up to 3.5 s and of up to 6 s, in 394 s and 295 s of CPU time.
What remains is the detector's own work on TLS and Pebble: a profile showed no single cause.

**Cost.** A stop in the last step of the node's own recovery can take 60 s instead of 8. A recovery that has waited notices a change up to 6% of that time later, and at most 100 ms.
