# Store design: a Raft log or one register per key

**Problem.** Saving the answer is the last step of every query, and the only one with a possible single point of delay. With nodes up to
80 ms apart, p99 must stay under 500 ms when a store node is killed or paused, and a node with an old or empty disk must not vote.

**Decision.** Both designs were built behind one client interface. The leaderless one stays. Commit `27f77fa` is the last that holds
both (`cluster up --store-engine raft|paxos`); [raft-store.md](raft-store.md) has the Raft side.

## Comparison

Five nodes and eight clients in one process, 80 ms on every connection, 15 KB values. The wait runs from the end of the gather. The machine
was shared (load average 40 to 90 on 32 cores). The two designs ran alternately, three times, except where noted.

| | Raft | leaderless |
|---|---|---|
| 200/s: p50, p99 | 164, 167 to 168 ms | 83, 88 to 91 ms |
| leader or any node stopped: p99, `GOMAXPROCS=4` | 426, 430, 495 ms | 135, 251, 346 ms |
| leader or any node paused: p99, `GOMAXPROCS=4` | 762, 777, 831 ms | 143, 258, 339 ms |
| stopped; paused, with 16 or more processors (not alternated) | 414 to 427; 757 to 839 ms | 87 to 93; 89 to 92 ms |
| 5,000/s: p99 | 306, 344, 561 ms | 198, 236, 1,614 ms |
| 5,000/s: CPU per write, nodes and clients | 1.14 to 1.21 ms | 1.20 to 1.52 ms |
| 200/s: CPU per write | 7.0 to 7.6 ms | 5.9 to 6.7 ms |
| product lines, test lines | 3,159 and a library; 1,060 | 3,762 with backup and restore; 1,999 |

The fault suite ran 31 faults on real processes with both (40 sites, 100 queries/s, load average 120 to 170). Neither had a safety
violation in 62,000 requests. Whole queries, p99 / maximum in ms:

| fault | Raft | leaderless |
|---|---|---|
| kill the leader or any node, then restart it | 357 / 378 | 269 / 330 |
| pause it | 565 / 630 | 261 / 269 |
| pause two of five | 663 / 687 | 390 / 420 |
| kill two of five, then restart both | 733 / 790 | 783 / 931 |
| requests that failed | 3, when a second election fell into their last second | 0 |

The leaderless store saves one round trip on every query and has no failover wait. It pays with up to a quarter more CPU at full load,
because each coordinator talks to five nodes and no leader batches, and with a protocol that no library vouches for. Raft's recovery
from a lost disk also needed reasoning outside its library, so that difference was smaller than expected.

## Choices inside the design

- **Lost promises.** The direct way is to fsync each promise and copy promises during recovery. Ordering ballots by the sum of the crash
  vector makes a recovery one promise over all keys, so promises stay in memory. The price: each restart sends the writes in flight back
  to their prepare (p99 170 to 245 ms instead of 90). Two restarts at once gave 249 to 254 ms.
- **Avoiding that price** was worked out and not built. A node could refuse only ballots from before its own recovery, and proposers discard the
  replies of old incarnations. But a restored backup can then bring back a vote that a later promise contradicted, so votes would also have to expire.
- **A single epoch counter** instead of a vector failed on paper: an unfinished recovery lets two runs of one node share an epoch.
- **Copies as votes** failed on paper too. Two recoveries can copy an abandoned ballot onto a majority after a higher one was accepted.
- **One pass over all peers in a cold start** is not enough. A peer can be read while empty and recover, and another be rolled back before it is read.
- **The roster barrier** could have been a quorum read with write-back, but 60 to 200 coordinators would then compete with each
  registration for its ballot. A third phase in the writer costs 80 ms off the query path, and leaves the barrier one round trip.
- **Catch-up** reads a log from a cursor instead of comparing hash trees, so a restart costs what was missed. An empty node adopts its
  first peer's cursors, and so reads one log instead of four.

## Bugs and wrong guesses

- The first mirror showed a version as soon as one node reported it. The simulation passed, because it only required completed writes to be visible. Reading the
  conformance suite showed the gap: one coordinator could see a registration, and another one miss it later. A mirror now waits for a
  majority or publishes the version itself, and the simulation checks it as a linearizable read.
- The first simulation was too weak: it needed 1,092 schedules to catch a vote from an empty disk, because random faults mostly made the store
  unavailable. Giving each process a bare quorum of fast links, and crashing a node right after it replies, cut that to between 39 and 89 for each of the three built-in defects.
- Eleven further defects were put in one at a time, and the simulation caught eight within 5,600 schedules. Three survived 20,000: no second pass in a cold start, counting a page from before
  the new incarnation, and a cursor that ignores the entries which a rollback revives. Each now has a scripted test that fails without the code.
  The unmodified protocol passed 200,000 schedules with 1.8 million crashes.
- Tails of 135 to 350 ms under a stop or a pause looked like a failover cost. A run without a fault had them too, also on tmpfs, and they vanished with 16
  processors. The five nodes of the benchmark share one process and flush at the same moment.
- The 783 ms after two kills and restarts was first blamed on ballots that are invalidated twice. The benchmark without sites does not show it. Of 36 such faults on real
  processes, 33 had a p99 of 295 to 472 ms, and three had 710 to 783 ms. Those three were on the shared disk at a load average above 100, and none of 14 on tmpfs
  was slow. A stalled fsync on one of the three remaining nodes would fit, but the cause was not established.

## CPU and catch-up

The goal of well under 1 ms per write is missed. A first profile at 5,000/s had 19% in system calls, 12% in the scheduler, 14% in Pebble lookups of absent keys
(mostly cache misses in the memtable) and 8% in applying batches. A write is about 30 small messages, so at 200/s wake-ups dominate.
Five real store processes took 1.3 ms per query together at 3,000 queries/s.

| change | result | kept |
|---|---|---|
| one sorted batch per value, and maps instead of LRU lists | 2.4 to 2.7 ms before, 1.2 to 1.5 ms after, but also with 8 processors instead of 32; not separated | yes |
| last-level Bloom filters, through an iterator | on paper they exceed the cache at a billion keys, and each is megabytes | no |
| storing one fetched batch while the next is in flight | no gain shown: 5,600 answers/s before at 200,000 answers, 4,700 after at 1 million | yes, since it hides the round trip of a distant peer |

Not tried: an in-memory filter of all keys, which would remove the absent-key lookups and the disk read for each new key, at 1.25 bytes per record and a
scan at each start; and smaller chunks for networks of 2,000 sites, whose answers take 14.7 KB.
