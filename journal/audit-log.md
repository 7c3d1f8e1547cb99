# Audit log

## Problem

Every packet sent needs a row that names the requester and the query. At capacity that is up to 2 million rows a second on one
machine, and a replay should cost about a microsecond in all.

## Options

Only the last was built; the others were rejected by estimate.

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

The cost is that a kill loses up to 250 ms of replay rows. First releases, the only rows that disclose something new to the network,
are the ledger's records and are synced before the send. The export merges both by time.

When the log cannot be written, or 4 MB wait for the disk, the site stops replaying instead of sending unlogged packets.

## Damage

A process never appends to an earlier process's file. Truncating at the first bad checksum, the usual recovery, would destroy every
later row after one flipped bit. The fuzzer's one finding was in its own property, which took a 19-byte garbage header for an intact file.

## Export by patient

Logging the members of each packet would put patient-level data in the log, and thousands of ids in a row. A row holds the profile
and the version that served it, and the export recomputes membership from that version. Old versions therefore stay on disk. An id
that no version holds is an error, because an empty export would read as "never released".

## A bug that the tests found

The race detector, on a slow run, caught the flush timer firing against the unlocked end of the log's constructor. It now holds the lock.
