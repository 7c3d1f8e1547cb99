# Budget ledger

## Problem

A site must never send packets worth more than its limit, although its disk can come back empty or as any earlier snapshot, and a
copy of it can run at the same time. The check is on the query path: in a cold burst at 200 queries/s, 35% of asks were first
releases.

## Two records

The store holds `{owner, epoch, reserved}`, an upper bound of what all processes of the site have spent. The local journal lists the
packets that were paid for. A start takes the register by compare-and-swap and counts all of `reserved` as spent. A clean shutdown
swaps `reserved` down to what it spent, so the next start needs no "was it clean" flag, which a snapshot could carry too.

Rejected: trusting the journal when it agrees with the store. The simulation keeps this as a defect, and it overspent in 208 of 500
schedules.

Details that are easy to lose:

- The shutdown swaps even when the value is unchanged. That invalidates an earlier swap that timed out and could still land.
- A start syncs the previous journal file. A killed process can leave a written, unsynced record, which its successor would replay
  for free before a power loss removes it.
- After a disk error the batch stays paid and nothing new is admitted. Paying again on each retry would let a full disk drain the budget.
- A fenced process stays up and silent. If it exited, two supervised copies would fence each other, at one block a round.
- The limit, mode and withdrawals are in a second, encrypted register. A local-first write with a later merge was considered and
  dropped: an unconfirmed change on a fenced copy could override a confirmed one. The price is that a change needs the store. A [pause](site-policy.md) is now exempt.

## Block size

In the first release a block was 2% of the remainder, between 10 and 5,000 points, topped up when a quarter is spent. The request also covers the charges
that are waiting and is capped at the limit, so the last point can be spent. Only this size was measured, on 12 sites at 80 ms, from idle:

| rate | first releases | waited for a block |
|---|---|---|
| 200/s for 10 s | 8,035 | 0 |
| 5,000/s for 4 s | 36,294 | 58, all at the 2,000-patient site |

Doubling the block would double the cost of a crash to help one site for a few seconds, so it stayed.

### Blocks by recent spending

That size was wrong in three ways. Forty crashes of an idle site spent over half of its limit. A block that was reserved under a high limit
exhausted a lowered one at the next crash. And a block was too expensive to forfeit on suspicion, so a process that resumed from a memory
snapshot could spend one twice.

A block is now an idle part plus an exponentially decaying sum of recent costs, and it shrinks as well as grows. The idle part is half of what
remains of an allowance for forfeits, at most 150 points. The register counts the forfeited points, so a crash loop converges.

| option | outcome |
|---|---|
| no idle block | not built: the first paid releases of every burst would wait for the store at every site |
| a fixed idle block | not built: a crash loop would still drain any limit |
| a sum over 2 s | 0 of 6,358 first releases waited in three runs, as with the old size. By calculation a busy site writes its register up to twice a second |
| a sum over 10 s, kept | 0, 0 and 1 of 6,330 waited, with a later evidence format; a fifth of those writes |

Each run was 200 queries/s for 10 s from idle, on 12 new sites of 500 to 50,000 patients at 80 ms. With the 2 s sum, p99 was 316, 299 and 301 ms, alternating
with 300, 303 and 299 ms for the old size. The runs with the 10 s sum had 317, 336 and 370 ms, beside other tests and without a control.
The idle blocks are 72 to 150 points, and were 250 to 5,000. Forty crashes cost 769 of 75,000 points.

Shrinking adds a hazard: a swap that lowers the register can time out and take effect later. The process therefore lowers its own figure before the swap, and
raises it only after a confirmed swap, never from a read.

### Memory snapshots

Spending within a block leaves no trace in the store, so it cannot be detected, only suspected. A resumed process cannot continue its connections.
Forfeiting at each new stream would charge every site for each restart of a coordinator. The site forfeits only if no older stream
completes a round trip after a new one opens. The check precedes all use of the new stream, since a resumed process must not return its block either.

Two cases remain. A snapshot that includes a coordinator, or that resumes within a heartbeat, keeps a connection. And a snapshot from the middle of
a shrinking swap sends that swap before it repairs it, which loses the points only if the process then crashes within a round trip.

## fsync

One fsync covers the charge and its audit record, because they are one record. The measurements below are from a stand-alone program
with 400 writers on one ext4 disk, three alternating runs each, on a busy 32-core machine.

Wrong guess: overwriting a preallocated file and calling fdatasync would avoid the file system's journal and be much cheaper.

| | 1 writer | 400 writers | CPU each, 400 writers |
|---|---|---|---|
| append + fsync | 2,450 to 2,690/s | 14,500 to 16,400/s | 330 to 440 µs |
| overwrite + fdatasync | 3,530 to 4,190/s | 14,400 to 16,400/s | 320 to 410 µs |

It gained nothing in that test, and was built only after [a second one](#a-cheaper-commit). The table shows the real problem: 400 sites at 70 first releases a second ask
for 28,000 fsyncs a second, which saturates the disk and burns 6 to 7 cores. A pause after each commit, of k times its duration and
at most 50 ms, makes batches larger only when the disk is slow:

| k | p99 wait at 70/s per writer | cores | p99 wait at 700/s | cores |
|---|---|---|---|---|
| 0 | 92 to 109 ms | 6.1 to 7.5 | 202 to 212 ms | 5.4 to 7.7 |
| 2 | 40 to 54 | 3.6 to 4.1 | 107 to 114 | 4.3 to 4.9 |
| 4 | 56 to 65 | 3.1 to 3.4 | 80 to 122 | 3.8 to 4.2 |
| 8 | 70 to 74 | 2.5 to 2.9 | 86 to 91 | 3.1 to 3.3 |
| 16 | 64 to 72 | 1.8 to 2.2 | 81 to 93 | 2.8 to 3.1 |

8 was chosen: near the least CPU, and a pause of about 3 ms on a disk of the site's own.

After a failed fsync, Linux keeps the unwritten pages in its cache as clean ones. The next process's fsync then succeeds, and it would replay packets whose
frames the disk lacks. This follows from the code and was not reproduced on a failing device. It cannot exceed the budget, but loses release rows.
A start now evicts the previous segment from the cache before it reads it. Rewriting the last frame would be portable, but can fail on a full disk.

## A cheaper commit

At 5,000 queries/s nearly every batch of asks holds first releases. The [pause per charge](batching.md) kept 400 ledgers from saturating
their disk, but a first release then waited 35 ms on average and was often asked for again.

A stand-alone program woke 400 processes on 4 cores through pipes, every 40 ms, and each committed 1.5 to 4 KB. The disk is ext4
without a journal, on virtio. A wake-up without a commit costs 33 µs. The second figure is the time of kernel workers, which no process is charged for.

| commit | CPU, µs | median wait, µs | commits made of 20,000 offered at 26,000/s |
|---|---|---|---|
| append + fsync | 200, 214, 196; + 12 | 1,014, 934, 800 | 14,710, 13,188 |
| `O_DSYNC` over written zeros | 156, 186; + 13 | 697, 644 | 19,999, 20,000 |
| the same with `O_DIRECT` | 192, 159, 155; + 12 | 768, 639, 576 | 20,000, 19,997 |
| that through Linux AIO and an eventfd | 86; + 65 | 970 | |
| that through io_uring | 95, 77, 87; + 55 | 969, 671, 819 | |

We kept the zeros, written 64 KiB at a time, with fdatasync. They raise the disk's capacity for a few lines of code. A torn write
rewrites the earlier frames of its page with the same bytes, as an append does. `O_DIRECT` adds little, and needs aligned buffers and a fallback.

Asynchronous submission was not built into the site. Half of its apparent gain only moves to kernel workers. Its completion is a second
wake-up and a second write, while a blocking commit of about a millisecond lets the whole batch go out in one write. AIO can also block in
its submission, and container runtimes often forbid io_uring.

Wrong guess: fdatasync would write no metadata. Without a journal, ext4 still writes the inode for its timestamp, which is 30% of the call.
In a cluster the zeros alone saved no CPU (0.45 ms per query with and without, one run each).

| pause, 50 sites at 1,200 queries/s | commits/s per site | site CPU, µs/s | repeated asks |
|---|---|---|---|
| 15 ms per charge, at most 75, on a timer | 14 | 11,314 | 3.2% |
| only 8 times the commit's duration ("Commit the ledger once per batch of asks") | 42 | 13,308 | 1.7% |
| 10 ms per charge, at most 30, ended by the next charge | 23 | 11,919, with cheaper cache misses | 1.5% |

Those are single runs. The second row commits more often than the 25 batches a second, because a site's other stream carries small batches too.
With [5,000 asks a second](site-wakeups.md#cold-memory) per site, in three alternating runs:

| longest pause | commits/s | mean wait of a first release, ms | site CPU per 400 asks, ms |
|---|---|---|---|
| 75 ms, and the earlier code | 13 | 35, 34, 35 | 1.84, 1.72, 1.61 |
| 30 ms: every batch | 18 to 21 | 21, 16, 18 | 1.61, 1.41, 1.56 |
| 60 ms: every other batch | 13 | 33, 31, 31 | 1.39, 1.37, 1.39 |

We kept 30 ms: half the wait for 0.15 ms per query, which is 3% of the capacity target. On a saturated disk the pause grows with the
commit's duration anyway. For the last row, set `maxBatchingPause` and `maxCommitPause` to 60 ms.

## Simulation

The ledger starts no goroutine. The simulation runs the real code on one goroutine, and its disk and store run further random steps
inside each operation. It counts points from the packets sent. 5,000 schedules (90,226 starts, 217,098 distinct packets) take 2.4 s
and found no violation in the ledger.

| planted defect | detected, of 500 schedules | overspent |
|---|---|---|
| send before fsync | 261 | 0 |
| forgotten block after a restore | 291 | 208 |
| no fsync at start | 3 | 0 |
| unconditional swap | 240 | 116 |

A send before the fsync never overspends, because the forfeited block covers it. A checker that only adds up points cannot see it.
It shows as a sent packet that is missing from the journal after a power loss.

## The default limit

A simulated year of 9 million queries with monthly refreshes met no refusal at 40 sites. Spending grows far more slowly than size:
14,805 points at 2,000 patients (27% of the limit) and 149,014 at 200,000 (2.7%). At 1 point per patient, the smallest site alone
refused 10% of all queries.
