# Audit log

## Problem

Every packet sent needs a row that names the requester and the query. At capacity that is up to 2 million rows a second on one
machine, and a replay should cost about a microsecond in all.

## First options

Only the last was built at first; the others were rejected by estimate.

| option | why not |
|---|---|
| self-contained rows | about 80 bytes each: 160 MB/s at capacity |
| the same, compressed by block | an encoder's memory in each of 400 processes, and more CPU than the rest of a replay |
| one write before each batch of replies | survives a kill, but adds a system call per batch, and batches are often one ask |
| a memory-mapped file | survives a kill for free, but a full disk becomes SIGBUS and torn pages have no checksum |
| dictionary per file, written behind the reply | chosen |

A file defines each requester and each (release, profile) once. A replay is a tag, two indexes and the 16-byte query hash. The cached
reply holds its own dictionary index, so the only lookup is the requester's. A replay measured 0.57 to 0.63 µs with the TLS send and
no allocation. The log took 380 KB for a burst of 20,000 queries, definitions included.

The cost was that a kill lost up to 250 ms of replay rows, and a power loss up to 14 s; the next sections remove that. First releases, the only rows that disclose something new to the network,
are the ledger's records and are synced before the send. The export merges both by time.

When the log cannot be written, or 4 MB wait for the disk, the site stops replaying instead of sending unlogged packets.

## Rows that survive a kill

Three SIGKILLs of a site in a local cluster, at about 200 queries/s, lost the rows of 49 of 270, 32 of 312 and 17 of 363 packets that
saved answers held. With the staging file they lost 0 of 277, 311 and 359, in an export of the stopped site and of the restarted one.

| option | state |
|---|---|
| hold a batch's replays, write one frame, then send | built: "Write the audit log before each batch of replays". 25 writes a second at 200 queries/s, and 73 at 5,000. Its replays also wait behind the log's fsync, which would need more work |
| mirror each row to a shared mapping; write and sync whole frames on one timer | chosen |
| map the segment itself | not built: each fsync write-protects the page that the next replay needs |

The first objections to a mapping were weak. `debug.SetPanicOnFault` turns SIGBUS into a refused replay. A row is published by one atomic store of the
frame's length and running CRC-32C, so a torn slot is ignored. The file is sparse and never synced, and each frame starts at the beginning of its
slot, so a page faults only at its first use and after the kernel's own writeback. Such a fault can wait for a stalled file system, and then blocks its thread. [That stopped whole sites](bugs/bug-frozen-file-system.md), so the mapping was replaced by writes.
A run id and a sequence number make a frame's staged copy a harmless duplicate.

Sites of all four builds ran in one cluster at 80 ms (`--node-binary`), and the builds rotated over the sites in four runs from a cold start, on 5
cores of a busy machine with one ext4 disk that has no journal. Mean CPU per ask of the site process, and each run's change in percent:

| build | 120 sites, 200 queries/s, 14 s | 16 sites, 5,000 queries/s, 6 s |
|---|---|---|
| write after 250 ms, sync after 10 to 13 s | 38.4 µs | 3.65 µs |
| write per batch, sync after 1 s | 43.8 µs: +14.5, +14.7, +15.6, +16.3 | 3.81 µs: +6.8, +3.2, +4.6, +5.1 |
| mapping, sync after 1 s | 38.6 µs: -1.3, +0.5, +0.9, -0.3 | 3.71 µs: +1.5, +0.7, +3.1, +3.9 |
| mapping, adaptive sync (chosen) | 41.6 µs: +8.3, +8.7, +8.4, +7.8 | 3.79 µs: +3.3, +5.3, +4.4, +5.5 |

Three alternating runs of whole clusters could not resolve CPU, but gave memory:

| build | µs per ask at 5,000/s, 12 sites | resident MB there | resident MB at 200/s, 120 sites | `BenchmarkReplay`, ns | `BenchmarkColdBatches`, ns |
|---|---|---|---|---|---|
| before | 3.64, 4.09, 3.19 | 30.1 to 30.2 | 27.9 | 579, 507, 515 | 1,085, 1,025, 981 |
| write per batch, sync after 10 to 13 s | 3.80, 3.35, 3.32 | 29.7 to 29.8 | 27.7 to 27.8 | | |
| chosen | 3.94, 3.54, 3.23 | 30.5 to 30.9 | 28.1 to 28.2 | 650, 564, 560 | 1,125, 1,095, 1,069 |

Two measurements misled. At first every new build seemed to cost 8 to 15% more at 5,000 queries/s, while the old sites ran the same file as the coordinators
and so shared their cached code. With a copy of that file the difference fell to the above. Meanwhile, reusing the segment writer's buffer of zeros had gained
nothing (3.65 against 3.67 µs). And `BenchmarkReplay` showed the mapping as faster: it outran the flush timer, so a full log refused its replays. It now flushes by itself.

## The power-loss window

With the mapping, a frame need not be written until it is synced. One timer replaces two, and a failed fsync is retried with the frame, where it used to lose it.
Three alternating runs, 12 sites at 200 queries/s:

| sync delay | fsyncs a second and site | µs per ask |
|---|---|---|
| before | 0.1 | 75, 63, 72 |
| 1 s | 1.3 | 57, 63, 60 |
| 250 ms | 4.4 | 62, 68, 61 |
| 100 ms | 8.9 | 76, 84, 60 |
| 25 ms | 24 | 89, 130, 87 |
| 200 times the last fsync, within 0.1 to 1 s | 5.6 to 6.7; with 120 sites 4.5 to 7.7 | 64, 72, 70 |
| 500 times, within 0.1 to 1 s (chosen) | with 120 sites 2.2 to 2.8 | see above |

The factor 200 hardly backed off on a shared disk. With 500, a site's audit log occupies the disk for about 0.2% of the time, until an fsync takes 2 ms.
Its cost over a fixed second is 0.06% of a core at 200 queries/s. A sync at the first row after an idle period was not built: one query would make
400 sites on one disk sync together, just before the store saves the answer.

## Gap rows

The export derives them, so no recovery step can fail to write one. The log holds the ledger's epoch of each start, a record of a clean close and of a restore,
and the frames' sequence numbers. An old or empty disk shows as an epoch that does not follow the last one, which needs no new state in the store.

A kill also gives a gap row, though it loses nothing. The kernel's boot id would tell it from a power loss, but not from a snapshot of the running site.
A resume from a memory snapshot shows only if the budget register was written after the snapshot, and replays spend nothing. The periodic reconciliation
therefore rewrites that register, about once a minute.

Eight deliberate defects were tried against the tests. Twenty SIGKILLs missed one, a single slot for both frames, whose window is microseconds; it has its own test now.

## Damage

A process never appends to an earlier process's file. Truncating at the first bad checksum, the usual recovery, would destroy every
later row after one flipped bit. The fuzzer's one finding was in its own property, which took a 19-byte garbage header for an intact file.

## Export by patient

Logging the members of each packet would put patient-level data in the log, and thousands of ids in a row. A row holds the profile
and the version that served it, and the export recomputes membership from that version. Old versions therefore stay on disk. An id
that no version holds is an error, because an empty export would read as "never released".

## A bug that the tests found

The race detector, on a slow run, caught the flush timer firing against the unlocked end of the log's constructor. It now holds the lock.
