# The audit log can lose the rows of replays

**Found by** a model tester, and stated in the manual.

## A power loss: open

Replays are synced up to 1 s after the reply, so a power loss drops their rows. A `gap` covers them, and no first release is lost.
The direct fix is a sync before the reply. I built it, as a call of `Log.Flush` in `answerRequests` for each batch with a replay, so concurrent streams share a sync.

| 40 sites, 200 queries/s for 10 s; three alternating runs on 2 cores of a busy machine | sites' CPU ms per query | p99 ms |
|---|---|---|
| sync behind the reply | 1.62, 1.62, 1.63 | 447, 450, 455 |
| sync before the reply | 1.77, 2.13, 1.82 | 338, 392, 426 |

I had expected a longer wait. The processors were the limit in these runs, so they show only that 40 sites can afford it on this disk, and the lower p99 is unexplained.
The disk is the limit beyond that. Overwriting and syncing one block per writer gave 41,600 syncs/s with a p99 of 13 ms for 40 writers, and 34,200/s with a p99 of 279 ms for 400.
The peak needs up to 80,000/s. On a disk of 300 operations/s that 80 sites share, one query would need over 0.5 s. A blocked sync would also stop all replays, which now continue.
So it is not in the product. **It was not run with 400 sites,** and a site with a fast disk of its own could afford it.

### A second attempt: a group commit with a timeout

The commit "Prototype a group commit of the audit log before replays" starts a round's first releases, and then lets its replays wait for one sync, which all streams share. They wait for at most 25 ms, so a blocked disk does not stop them.
The model tester's script passed with it: after three power losses of an ext4 disk, 0 of 150 sent packets lacked a row.

| 30 sites, 200 queries/s for 12 s under the common conditions; three alternating runs on 3 cores of a busy machine | sites' CPU ms per query | p50 ms | mean gather ms |
|---|---|---|---|
| sync behind the reply | 1.23, 1.37, 1.15 | 196.0, 197.2, 196.3 | 30.9, 31.7, 31.0 |
| group commit | 1.68, 1.96, 1.91 | 196.8, 200.6, 198.7 | 31.4, 33.6, 32.8 |

The p99 was that of the paused sites in all six, 2.08 s, and no call failed. I had expected the grouping to make it cheaper than the first attempt. It took 37 to 66% more of the sites' CPU: the first attempt already shared a sync per round,
and this one adds a goroutine, a timer, and a second sync after each commit that has a replayed part. It was not run with 400 sites or on a slow disk.

It is not in the product. The peak's p99 is [at its target](../../docs/performance.md) with no millisecond to spare, and the prototype still loses rows whenever a sync takes over 25 ms.
**No design on the site's disk is exact and also [replays while its syncs block](../../docs/site.md#recovery).** A row names its query, so it cannot be written ahead, and a replay that leaves during a blocked sync has none on the disk.

| copy elsewhere, rejected by reading the code | what it misses |
|---|---|
| The saved answers | A packet that was late, or whose query failed, is in none. The store has no index by site or time |
| The relays keep their last seconds of requests, and repeat them to a restarted site | A relay that restarts before the site is back. It needs a new message |

Either would also let a coordinator write the log by which [the site attests](../attestation.md) against it.

**Test.** `TestKnownIssuePowerLossDropsReplayRows`.

## A resumed memory snapshot: a `gap` was missing

A site that resumes together with its coordinators keeps its connections, so up to 90 s of rows were lost without a `gap`.
The lost rows took time that the resumed machine never lived through, so its clock must skip it. The site now records a `gap` if the wall clock gains 2 s on the monotonic one, or if over 15 s pass between two ticks.

A shorter stall of both clocks, or a clock that is never corrected, still leaves none. The process then has exactly the inputs of one that was paused or not disturbed, and a `gap` for every pause would end the pruning of the guard's history.

**Test.** `TestClockJumpWithOpenConnectionsLeavesAGap`. No virtual machine was resumed.
