# The store's CPU per saved answer

**Problem.** In the 400-site cluster at 2,000 queries/s, the five store nodes took 2.0 ms of CPU per answer. 5,000 queries/s on 32 cores
leave them about 0.7 ms. A profile of the benchmark below, with the earlier record format, had 17% in Pebble lookups, mostly of absent keys, 10% in memtable inserts, 11% in the write-ahead log,
10% in reply writes and 16% in the Go scheduler.

**Result.** 1.19 to 1.26 ms became 0.88 to 0.96 ms in the benchmark, so the goal is missed at that rate. 5,000/s was not measured:
the benchmark had four cores.

## Method

`BenchmarkStoreCPU` saves 50,000 answers of 400 sites in five empty store processes. 39% of the answers have new chunks, 0.88 per answer. Each client
saves 83 per second, as each of 60 coordinators does at 5,000/s, and there is no added round trip. The nodes and the clients shared four cores of a machine at a
load average of 20 to 30. The builds ran in turn, three times. The benchmark is warmer than the whole cluster, which is why it starts below 2.0 ms.

    go test ./internal/testbed/endtoend -run '^$' -bench StoreCPU -benchtime 1x -store-rate 2000

## Kept

Each row adds one change to the row above.

| change | ms of CPU per answer, five nodes | p99 of the save, ms |
|---|---|---|
| start | 1.24, 1.26, 1.19 | 88, 93, 66 |
| a busy node syncs every 10 ms instead of 2, and sends all its replies after the sync | 1.16, 1.10, 1.11 | 102, 49, 42 |
| one Pebble commit per sync; headers go to a journal, and into the memtable in sorted batches of 8,192 | 1.10, 1.06, 1.11 | 57, 48, 55 |
| a Bloom filter of all header keys in memory | 0.98, 0.89, 1.01 | 53, 37, 54 |
| header cache of 8,192 instead of 131,072 entries per generation, whose maps are reused | 0.96, 0.88, 0.95 | 61, 39, 41 |
| no change of the default: `GOMAXPROCS=1` instead of 4 | 0.75, 0.74, 0.78 | 54, 57, 56 |

At 3,300/s, which saturates the four cores, the start took 0.88, 0.91 and 0.89 ms with a median save of 86 to 148 ms. The fifth row took
0.76, 0.76 and 0.73 ms with a median of 22 to 25 ms. Syncs and thread wake-ups are costs per second, so the cost per answer falls with the rate.

- **The sync interval** is 0.5 ms for each reply of the previous group, so a node below about 700 answers/s adds almost no delay. A node whose
  fsync takes over 10 ms stops holding the replies that need none.
- **The journal** gains little by itself, probably because a lookup of the absent key had warmed the skip list's path for the insert. Skip list searches fell from 10%
  to 2% of the samples with the journal and the filter together. Pebble's inserter keeps its position only within one batch, and only for
  adjacent keys. The journal is below the `Storage` interface, so the protocol and its simulation are unchanged.
- **The filter** is rebuilt by a background scan at each start, so it needs no stored form and cannot be stale. Until the scan ends, lookups go to Pebble.
- **One processor** saves the wake-up of a second thread for each network event. It is not the default, because a node needs most of a core at 5,000/s, and
  a flush would then delay votes.

## Rejected

| option | result |
|---|---|
| cache the bases of chunk deltas (commit "Cache the bases of chunk deltas") | loading a base fell from 14% to 13% of the samples; 16,677 deltas belong to 7,761 families, so nearly half are first uses |
| queue a busy node's requests and execute them together before the sync, for warm CPU caches (commit "Execute a busy store node's requests in one batch before the fsync") | 0.92 ms against 0.95 in one pair of runs, which is noise |
| client writes every 40 ms instead of 20, and roster rounds every 40 ms instead of 10 (two constants) | 0.81 against 0.90 ms, and 0.33 against 0.38 ms in the clients, for 11 ms more on the median save; one pair of runs |
| no compression | not built: Snappy is 1% of the samples. It gains nothing on chunks (120 MB before and after) |

Not tried: value separation, and splitting tables at the key prefixes. Flushes and compactions are 6% of this benchmark, whose database reaches about 100 MB.

## What remains

Shares of the samples at 2,000/s: scheduler and its monitor thread 19%, loading a base and encoding a delta 18%, socket reads and TLS 9%, write-ahead log and
fsync 8%, reply writes 8%, flushes and compactions 6%, copying the peers' logs 4%, chosen marks 3%.

## Bugs and wrong guesses

- Reply writes were expected to be the largest cost, but halving all writes gained only 9%.
- The first journal indexed the bounds of a scan, and panicked on an unbounded one while it held the mutex. A test of the chunk count found it.
