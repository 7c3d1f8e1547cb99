# Raft store

The code was removed after commit `27f77fa`; [store-design.md](store-design.md) says why.

**Problem.** Keep write-once answers on five nodes up to 80 ms apart, survive wiped and restored disks, and fail over within
a query's 3 s. This is the Raft candidate: etcd's library with asynchronous storage, and two Pebble databases per node.
It has 3159 lines of product code (503 of them the client) and 1060 of tests, besides the shared `kvtest` package.

## Design

- **Recovery.** Asking three recovered peers for their term and log is not enough, on paper: a candidate outside those three can
  still hold the node's forgotten vote. So the leader commits a marker without the node, and that majority then rejects such a
  candidate as out of date. The marker counts only if it commits in its own term. A cold start is an ordinary election in
  which nobody votes for a log behind the best one that all nodes reported.
- **Forgetting a follower.** The library never lowers a match index, and the follower panics on a commit index past its log.
  On each new connection the leader removes and adds the peer in its local configuration, which resets its progress.
- **Elections.** Followers campaign in a fixed order, 120 ms apart, after 250 ms of silence or a closed connection. The
  library's random timeout only resolves split votes. It was not measured by itself.
- **Directory barrier.** A read through the leader costs two round trips, 160 ms, which is longer than a gather. Instead the
  client asks all nodes for the index of their last directory write. If a majority has nothing newer, the mirror is fresh
  after one round trip, even during an election.
- **Chunks.** The client omits chunks that it has saved, and the leader omits from the log those it knows to be applied.
- **The state has no write-ahead log.** The Raft log is compacted only after a flush of the state.

## Measurements

`go test ./internal/store/raftstore -run '^$' -bench NAME -benchtime 1x`: five nodes and eight clients in one process, TLS and
fsync on one shared disk, 80 ms on every connection, 15 KB values in 30 chunks, open loop for 10 s. The wait runs from the end of
a 100 ms gather until the value is saved. Its floor is 160 ms: client to leader, and leader to a majority. The 32 cores were shared
with other jobs (load average 5 to 93), so tails and CPU are noisy. Rows without a range are single runs.

| `Failover`, 200 writes/s | p50 ms | p99 ms | max ms | errors |
|---|---|---|---|---|
| no fault | 164 | 190 | 202 | 0 |
| leader stopped (4 runs) | 165 | 414 to 427 | 514 to 521 | 0 |
| leader silent (4 runs) | 165 to 174 | 757 to 839 | 842 to 949 | 0 |
| follower stopped or silent (6 runs, busy machine) | 166 to 182 | 226 to 243 | 253 to 307 | 0 |

A query adds its gather to these, so **Raft misses a p99 of 500 ms in the 10 s after the leader fails**, and by far when it is paused.
That is structural: detection, pre-vote, vote and resend all precede the write's two round trips.

| `Writes`, share of all-new values | writes/s | p50 ms | p99 ms | CPU per write, nodes and clients |
|---|---|---|---|---|
| 10% (5 runs) | 5,000 | 168 to 208 | 215, 269, 579, 1,635, 1,788 | 1.5 to 2.2 ms |
| 10% | 10,000 | 798 | 7% time out | 1.7 ms |
| 100% | 1,000 | 169 | 218 | 6.3 ms |
| 100%, on the disk (2 runs, before the last change below) | 2,500 | 1,398 to 2,696 | 46 to 48% time out | 6.5 ms |
| 100%, on tmpfs | 2,500 | 170 | 307 | 5.2 ms |

The tails above 500 ms at 5,000/s came with load averages of 70 to 90. The 1,788 ms run had the rejected Bloom filter change. With all-new values the machine's disk took about 1 GB/s for
0.2 GB/s of replicated payload. Past capacity the store refuses calls, but still works on those whose client has given up, so goodput falls.

`Replacement`: a wiped follower caught up in 6.7 s while new writes at 200/s kept a p99 of 192 ms. The fill had timeouts, so
the state was smaller than the intended 1 GiB. A state larger than memory was not tried; the transfer holds four 1 MiB blocks at a time.

| change, by itself | result | kept |
|---|---|---|
| at least 4 ms between batches of proposals | 2.63 to 2.16 ms CPU per write at 5,000/s; p50 3 ms higher | yes |
| no database lookup for a chunk that the client sent | that lookup was 18% of CPU with all-new values; 5.8 to 5.2 ms per write | yes |
| 8 MiB memtable instead of 32 MiB | 2.16 to 2.31 ms | no |
| last-level Bloom filters for absent keys, through an iterator | expected a gain; applying to 500,000 values went from 53 to 62 µs | no |

## Bugs

The tests found no bug in the store. One test was wrong: it expected a leader with a stalled disk to have stepped down once a
write succeeded, but the write had gone through a follower. It now waits for the step-down. To check that the tests can fail, seven
defects were put in one at a time, and each was caught: no recovery, no cold-start floor, no reset of a follower's progress, no read
barrier, no directory index, no fsync, and compaction without a flush.
