# The audit log can lose the rows of replays

**Found by** a model tester, and stated in the manual.

## A power loss: open

Replays are synced up to 1 s after the reply, so a power loss drops their rows. A `gap` covers them, and no first release is lost.
The only fix is a sync before the reply. I built it, as a call of `Log.Flush` in `answerRequests` for each batch with a replay, so concurrent streams share a sync.

| 40 sites, 200 queries/s for 10 s; three alternating runs on 2 cores of a busy machine | sites' CPU ms per query | p99 ms |
|---|---|---|
| sync behind the reply | 1.62, 1.62, 1.63 | 447, 450, 455 |
| sync before the reply | 1.77, 2.13, 1.82 | 338, 392, 426 |

I had expected a longer wait. The processors were the limit in these runs, so they show only that 40 sites can afford it on this disk, and the lower p99 is unexplained.
The disk is the limit beyond that. Overwriting and syncing one block per writer gave 41,600 syncs/s with a p99 of 13 ms for 40 writers, and 34,200/s with a p99 of 279 ms for 400.
The peak needs up to 80,000/s. On a disk of 300 operations/s that 80 sites share, one query would need over 0.5 s. A blocked sync would also stop all replays, which now continue.
So it is not in the product. **It was not run with 400 sites,** and a site with a fast disk of its own could afford it.

**Test.** `TestKnownIssuePowerLossDropsReplayRows`.

## A resumed memory snapshot: a `gap` was missing

A site that resumes together with its coordinators keeps its connections, so up to 90 s of rows were lost without a `gap`.
The lost rows took time that the resumed machine never lived through, so its clock must skip it. The site now records a `gap` if the wall clock gains 2 s on the monotonic one, or if over 15 s pass between two ticks.

A shorter stall of both clocks, or a clock that is never corrected, still leaves none. The process then has exactly the inputs of one that was paused or not disturbed, and a `gap` for every pause would end the pruning of the guard's history.

**Test.** `TestClockJumpWithOpenConnectionsLeavesAGap`. No virtual machine was resumed.
