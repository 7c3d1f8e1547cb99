# The disk operations of a site

## Problem

A first release is on the disk before it is sent, so nearly every round needs a commit at nearly every site. 2,000 sites on one disk failed 16 to 40% of 200 queries/s,
and [the disk seemed to saturate](node-size.md#the-shared-disk) near 6,000 syncs a second. With 78 sites on a disk of 300 operations/s, 18% of the queries failed and 3% escalated needlessly.

## The limit was not the disk

In a run with 2,000 sites, a commit took 770 ms and the disk completed 10,600 writes a second. A stand-alone program got 34,000 to 51,000 commits a second from the same disk minutes later.
Its waiting threads were in `rq_qos_wait`, the kernel's writeback throttling. That admits a few dozen buffered writes at once, those of an `fdatasync` included.
A waiting thread gets its slot before it gets a processor, so on a busy machine the slots probably idle in the run queues. Direct writes are exempt, but their flushes are not.

Wrong guesses: a rate limit of the virtual disk; and that a program with 500 threads on otherwise idle cores predicts the cluster. It had shown `O_DIRECT` as a gain of 20%, which was rejected twice.

## Operations by cause

Counted for 3 s with `perf record -e block:block_bio_queue`, after the changes, with 1,000 sites at 200 queries/s. Before them, each sync of a site had one more write, of its inode.

| cause | writes per query | flush requests, which the kernel merges |
|---|---|---|
| ledger commits | 39 | 39 |
| audit logs, with their growth | 12 | 11 |
| the store | 18 | 8 |
| the coordinators' watermarks, once a second | 3 | 1 |

## Changes

Cold runs of 16 s with seed 7 at 200 queries/s, one each, beside other work on the same machine and disk. No stored format changed.

| sites, cores | build | mean commit ms | misses of 3,200 | p50, p99 ms | CPU ms per query |
|---|---|---|---|---|---|
| 2,000, 32 | before | 770 | 1,293 | 2,383, miss | 124 |
| | no inode write, and one staging write per commit | 84 | 481 | 1,381, miss | 114 |
| 1,000, 16 | before (14 s, and a busier disk) | | 349 of 2,800 | 1,666, miss | 53 |
| | direct writes, with the inode write | 3.7 | 1 | 292, 707 | 62 |
| | direct writes, without it | 4.2 | 4 | 325, 973 | 64 |
| | that, and no long pause below a queueing delay of 80 ms | 3.8 | 1 | 286, 625 | 61 |

- **Direct writes** overwrite the blocks that a segment has already filled with zeros. Growth stays buffered, because a direct write shows its data to a reader before the file's new size.
- **No inode write.** Without a journal, ext4 writes the inode's timestamps in each `fdatasync`. There the site syncs a clean directory instead, which only flushes the device: 1.03 writes per sync in place of 2.00.
  Beside direct writes it gains nothing on a fast disk. It stays for a disk that counts operations, where 78 audit logs alone needed about 270 of 300.
- **One staging write per commit.** Each packet with a replayed part had its own. The write calls of a site fell from 121 to 66 a second, although it committed five times as often.

`TestPowerLossKeepsEverySyncedFrame` copies the image of a mounted ext4 (with three journal modes), XFS or Btrfs, and requires a flush in each sync. It fails when the flush or the write is left out.

A reader of a growing segment can see zeros and then a later frame, and reports a damaged end. With a writer at full speed, that hit 21 of 35,000 reads before,
35 of 26,500 with direct writes, and 13 of 22,300 once the reader repeats its read until two agree. No read lacked a synced frame.

## The pause between commits

The pause was ten times the queueing delay above 10 ms. A busy processor causes that delay too, and one of 1,000 sites was then nearly always in a pause of 200 ms or more.
A model of one queue with two operations per sync gives the wait for the slowest of a third of the sites, as p50/p99 in ms:

| pause | 78 sites, 300 operations/s | the same without audit syncs | 1,000 sites, 6,000/s |
|---|---|---|---|
| at most 30 ms | 2,385/2,469 | 983/1,011 | 1,021/1,102 |
| 10 times the delay above 10 ms, at most 500 | 1,931/2,007 | 817/1,132 | 828/1,166 |
| the same above 50 ms | 1,935/2,024 | 905/1,202 | 953/1,244 |
| grows by the delay above 50 ms, and decays by a quarter | 1,403/2,207 | 994/1,494 | 1,055/1,324 |
| grows by half of that, and decays by an eighth | 1,378/2,239 | 636/891 | 912/1,187 |
| **the same above 25 ms,** which shortens the queue that a store on that disk waits in | 1,361/2,237 | 630/879 | 881/1,170 |

## A congested disk is load

A commit that timed out after 1.5 s made the site reply that it is unavailable, so an escalation could be saved although a retry would have found the packet paid.
After a commit with a long queue, the site now sends a deferral with each first release, so that it counts as shed, and its next commit may take 6 s.
A longer timeout for every commit was not built: a disk that has failed would cause 503s where a paused process causes none.

With 78 sites on a separate machine's disk of 300 operations/s, the commits rose from 49 to 74 a second, and their mean fell from 1,300 to 345 ms. Steal time voided that run's latencies.

## Budget reservations

With 1,000 small sites at 200 queries/s, the sites' swaps of their budget registers were three quarters of the store's writes. A small site's block is capped at 2% of its budget,
and it swapped after a quarter of that. It now keeps only a quarter of the cap, or a second of spending. Swaps in 16 s of one site with a simulated store of 150 ms and skewed requesters:

| patients | before | keep half of the cap | **keep a quarter** |
|---|---|---|---|
| 100 | 25 | 20 | 14 |
| 250 | 33 | 23 | 19 |
| 700 | 38 | 32 | 30 |
| 2,000 | 11 | 11 | 10 |

The requests that waited for a block went from 17 to 19. In the cluster a store node's accepts fell from 841 to 565 a second, and the store's CPU from 6.3 to 5.5 ms per query; p99 did not improve.
Most remaining swaps at 700 patients list a requester. At 1,000 queries/s a small site spends a block within one round trip, so only a larger forfeit would help.

## Result

Three alternating cold runs of 20 s with 2,000 sites at 200 queries/s, on an idle machine of 32 cores. The later commit also has other changes, mostly of the method.

| commit | failed calls | needless escalations of 4,000 | p50 ms | mean save ms | CPU ms per query |
|---|---|---|---|---|---|
| `482148b5` | 24, 34, 35% | 102, 44, 87 | 1,703, 2,157, 2,128 | 541, 701, 728 | 135, 141, 142 |
| `fffcf2b1` | 3.1, 1.5, 0.2% | 3, 1, 2 | 807, 936, 721 | 234, 274, 225 | 127, 132, 130 |

**The target of 400 ms is still missed.** With 1,000 sites at 1,000/s, `fffcf2b1` failed 1.7 to 3.9% there, against 0.7% in an earlier run of an earlier build. No run alternated at that size,
so a cost of the more frequent commits is not excluded. `0307d491` then failed none on another machine, with a mean commit of 2.6 ms.

## Wakeups

The causes of a site's 25 wakeups a second at 2,000 sites, from one system-call trace and from the timers' settings. None but the reservations was reduced.

| cause | per second |
|---|---|
| rounds | 8 to 11 |
| retransmissions for the benchmark's stalled replies, and those replies 5 s later | 2 and 2 |
| the check for silent connections; responses to its pings on the two idle streams | 2; 1.3 |
| budget reservations, each after a ping | 1.5 |
| the audit log's timer | 1.1 |
| commits that end after their round's replies have left | the rest |

A round costs about nine context switches. The scheduler, the poller and the runtime's monitor thread are a quarter of a site's CPU, and no function of the query path has over 4%.

## Not built

| option | reason |
|---|---|
| charge ahead, and send before the sync | The reservation in the store already protects the budget. The row names the query, so it cannot be written ahead, and a power loss would lose first releases from the audit log |
| one file for the ledger and the audit log | It saves a tenth of the syncs of a fast disk. At 300 operations/s the model gives 630 in place of 1,361 ms, which still misses 400. It changes two stored formats |
| hold a round's replays until its commit | By estimate it saves 7 of 30 socket writes a second, or 4% of the CPU. It puts the disk into every reply and into the relay's latency estimate |
| one flush for the audit log and the ledger | At 300 operations/s it would shorten a turn from 1.3 to about 0.8 s by calculation, but only on ext4 without a journal |
