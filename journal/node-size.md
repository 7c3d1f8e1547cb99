# The size of a node, and its cost per round

## Problem

2,000 sites did not start on 32 cores under a limit of 32,768 threads. They had to be ready in 120 s with 45 GB, and an idle small site could have 12 MB.
Each query wakes each site, so the cost of one wakeup also decides whether that network serves 200 queries/s.

Unless stated, sites have 100 to 5,000 patients, and the machine was busy with other work. Memory is `RssAnon`. Each figure is from one run.

## Threads and start

| change | before | after |
|---|---|---|
| about 170 patterns compile on first use | initialization allocates 6.4 MB in 24 ms | 3.2 MB in 13 ms |
| `cluster up` waits for its children's pidfds in the network poller | one thread for each node | 37 threads for 1,105 nodes |
| all imports precede the first node | 200 coordinators and 870 sites used 3.6 cores during the remaining imports | none run |
| regions share pinned cores where they outnumber them; 1,000 sites on 16 cores at 50 queries/s | 9.1 threads per site, 230 ms of CPU per query, p50 569 ms | 7.0 threads, 180 ms, 221 ms |

A pinned process starts with one or two processors, so the runtime creates no threads for the others before `max_procs` applies.
2,205 nodes ran with 18,000 threads. Seven is near the runtime's minimum: its monitor, two for signals, a template thread, and those that disk calls block.

Wrong guess: that the patterns were most of the initialization. The largest remaining part, 1.3 MB, is the spreadsheet library's tables, which an importer cannot defer.

## Memory

| change | before | after |
|---|---|---|
| lazy patterns, and a reply arena that grows on demand; measured together on 39 idle sites | 13.5 to 24.4 MB, mean 17.3 | 9.2 to 19.7, mean 12.0 |
| no huge pages for a site's heap (not kept) | 12.9 MB, 7.12 ms of CPU per second | 11.2 MB, 7.61 ms |
| huge pages from half resident instead of a quarter (not kept) | 12.1 MB, 6.14 ms | 11.4 MB, 6.35 ms |
| free memory and move the heap 4 s after the start (not kept) | 12.1 MB, 6.14 ms | 11.8 MB, 6.23 ms |

After its first start an idle site has 9.1 to 11.9 MB with up to 1,400 patients, 13.3 MB with 2,000, and 18 to 21 MB with 4,000 to 5,000.
The limit of 12 MB thus holds only for the first group. Huge pages account for about 1.7 MB, and stay because CPU is scarcer than memory at 2,000 sites.

A coordinator of 2,000 sites had 100 MB, twice its live heap of 52 MB. Of that, 15 MB were connection buffers that one catalog or directory had grown,
and 12 MB the benchmark's 20,000 tokens. A buffer is now released after two heartbeat intervals of little use, and only entries grow their heap in advance. Together that left a relay 58 MB under load.

## The cost of a round

A round costs a site 120 to 190 µs, and a request about 5. No function has over 14%, because the caches and the TLB are cold at each wakeup.
Variants therefore ran side by side in one cluster of 200 sites at 200 queries/s, on 24 or 25 sites of matching sizes each. They are in the commit "Try cheaper disk calls at a site".

| variant | CPU ms per second | context switches | safe | kept |
|---|---|---|---|---|
| none | 7.12 | 263 | | |
| commits with `O_DIRECT` and `O_DSYNC` | 6.97 | 258 | yes, with a fallback for some file systems | no |
| no sync of the audit log, which bounds **one file for the ledger and the log** | 6.90 | 245 | the bound is not | no |
| staging on the reader's goroutine | 6.73 | 250 | no: a frozen disk stops the streams | no |
| staging with raw system calls | 6.46 | 183 | no: it stops the process | no |
| that, and `fdatasync` hands off its processor without the monitor thread | 6.29 | 167 | the handoff is, but needs the runtime's internals | no |
| every disk call raw | 5.90 | 129 | no | no |

Wrong guess: that the scheduler around the disk calls was a quarter of a site. All of it is 17%, and the safe variants save 2 to 3% each.
One file would change two stored formats and every reader of the ledger for at most 3%. The replies of a round already share one write unless its commit takes over about 2 ms:
sites sent [293 packets for the relays' 231](site-query-cost.md#bytes). A longer hold would add a slow disk to every replay.

The gain from a heap in huge pages suggested that TLB misses are the cost, so the program's code and constants now move there too. All processes of one file share those pages.
An [earlier trial](site-query-cost.md#tried-and-not-kept) had shown too little. Side by side, on 39 or 40 sites each, in µs per socket read:

| build | small pages | huge pages | also the first 2 MiB, after an `mprotect` |
|---|---|---|---|
| with cgo | 73.5 | 68.7 | 68.1; not kept |
| static | 74.5 | 70.8 | |

An idle site used 0.56 ms per second. 7% of it verified an unchanged key pair, and its two periodic checks had a wakeup of their own. An idle coordinator of 1,000 sites
spent 11% on encoding an unchanged watermark. Those three are removed; their gains were not measured separately.

## The shared disk

500 threads committed 300 bytes each to one ext4 disk without a journal, in three alternating runs of a second.

| commit | per second | CPU µs | waits for the device |
|---|---|---|---|
| write and `fdatasync` (kept) | 23,400 to 27,000 | 154 to 196 | 3 |
| `O_DIRECT` and `O_DSYNC` | 27,700 to 32,400 | 105 to 111 | 3 |
| `O_DIRECT`, then `fdatasync` of another, clean file | 33,400 to 39,000 | 80 to 102 | 2 |

A single cold thread needed 128, 125 and 88 µs, which agrees with the 2% that `O_DIRECT` saved a site. The last row avoids the write of the inode's timestamp.
It is durable only on some file systems, and one with a journal makes no such write anyway.

### The first bottleneck of a large network

The limit below turned out to be [the kernel's throttling](site-disk-operations.md#the-limit-was-not-the-disk), and that entry replaces the pause.

On a quiet 32-core AMD EPYC machine the one disk completed 13,000 to 18,500 writes a second, or 4,500 to 6,000 syncs. Most commits took 256 to 1,000 ms at 2,000 sites,
and the store's syncs queued behind them. The first guess had been CPU, because the disk of the table above is five times as fast.

A saturated disk gives each site one commit per turn. The pacer's pause ended at 30 ms, so sites spent the turn in the disk's queue, where a new charge cannot join a commit and the store waits too.
The pause now grows with the queueing delay of two consecutive commits, above the fastest one seen. A disk that is merely slow keeps the old pause.
Cold runs of 15 s, one each, on a host with varying steal time:

| sites, rate | factor | mean commit, ms | mean save, ms | misses | p50, p99 ms | CPU ms per query |
|---|---|---|---|---|---|---|
| 1,000, 1,000/s | none | 238 | 404 | 51% | | 26.0 |
| | 4 | 88 | 299 | 42% | | 26.3 |
| | **10** | 36 | 179 | 14% | | 25.6 |
| | no disk (tmpfs), as a bound | 0 | 46 | 3 of 15,000 | 295, 568 | 23.9 |
| 2,000, 200/s | 4 | 582 | 660 | 37% | | 146 |
| | no disk | 0 | 50 | 1 of 3,000 | 320, 783 | 122 |

Those runs limited the pause to 300 ms. That was too short for 2,000 sites, so it is now 500.
There the audit logs alone ask for up to 2,000 syncs a second, which the pacer cannot delay. One file for ledger and log would therefore gain far more than its 3% of CPU.
It would still leave a turn of about 300 ms, so 2,000 sites need more than one such disk for a p99 of 400 ms. A hospital has its own.

Each budget reservation also made its relay rewrite the store watermark within a second: up to 200 KB with a register for each site, and 8.5% of a relay's CPU at 2,000 sites.
The one field that changes now has a file of 36 bytes. The large file then stayed unchanged under load; the gain at 2,000 sites was not measured.

2,000 sites were ready in 31 to 47 s. Under load they had 12.6 MB each, the 190 relays 58 MB, the ten entries 283 MB and the store nodes 337 MB: 39 GiB in all.

**A fifth of 400 sites on a disk of 300 operations/s still miss p99 of 400 ms.** A first release must be on the disk before it is sent, and a new profile is one at most of those 80 sites.
Even with one operation per commit, their turn takes 267 ms on top of the 165 ms of the network. This was calculated; the last measurement is [1,187 ms](site-query-cost.md#a-shared-disk-of-300-operations-a-second).
