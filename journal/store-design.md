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

## An abandoned save

**Problem.** In the [independent check](independent-fault-check.md), a hedge waited about 750 ms in its prepare after the first coordinator was paused.
On a fake clock with 80 ms round trips, and an accept that reached only some nodes, the hedge took 690 to 990 ms and a read 880 to 1,030 ms.

**Cause.** It was no duel of ballots. Both took a value that was not yet chosen for a live writer's, and polled twice, after 160 to 320 and 240 to 480 ms,
so as not to preempt it. The hedge then reported no answer, and gathered a new one that could never be saved. The two cases cannot be told apart, so a
shorter backoff would only trade one for the other.

**Decision.** Whoever finds such a value sends the writer's own accept again, under the writer's ballot. That is a duplicated message, so it needs no
promise and preempts nobody. It needs the writer's vector, and the vectors that reach a quorum are ordered, so an equal epoch is enough. A hedge whose own
prepare won accepts under its own ballot. A higher promise in round 0, or an older epoch, takes one prepare, also without a backoff.

| | before | after |
|---|---|---|
| hedge | 690 to 990 ms, and then a gather and 2 round trips | 2 round trips, with the answer; 3 behind a third writer's promise |
| read | 880 to 1,030 ms | 2 round trips; 3 if the nearest node lacks the value, or after a restart |
| a write with its value at hand, behind an abandoned prepare | 420 to 520 ms in half the trials | 3 round trips |
| slowest of 100 writers of one key that start within 1 ms: median / p90 / maximum of 150 trials | 681 / 738 / 798 ms | 676 / 733 / 1,146 ms |
| within 300 ms | 688 / 807 / 1,672 ms | 705 / 1,006 / 1,608 ms |
| within 1 s | 688 / 761 / 1,622 ms | 682 / 752 / 1,697 ms |

The writers' times include a gather of 100 to 200 ms, and are from one run each. The medians are equal, and the tail is a little longer, probably because
a writer without a value now competes too. A writer that stops after a prepare in round 1 or later can still cost the next one a backoff.
With these changes and those below, the simulation passed 150,000 new schedules with 1.4 million crashes.
The unit test that expected two backoffs after three copies now expects the repeated accept, and still no result from copies.

## Slow recovery

**Problem.** Under overlapping faults, nodes often took over 6 s to vote, and one took 29 s. Its log and the fault schedule showed that it had been wiped
33 s before and had never recovered since. So it was most likely copying nearly all 140,000 answers, and `/readyz` names a peer until its log is read to the end. Redial backoff,
call timeouts and new writes were wrong guesses. Other nodes that took 12.8 and 16.5 s had intact disks, and started beside paused peers or that refilling node.
Three causes were reproduced. Which one held up which node was not traced.

| cause | change | result |
|---|---|---|
| Each fetch of 4,096 records waited for the one before it, a round trip and the peer's reads, and each page for the last fetch. | Four fetches are in flight, and the next page is pulled meanwhile. | `BenchmarkCatchUp`, alternately: 20.1, 19.2, 19.9 s before; 11.4, 13.3, 12.2 s after |
| The one puller that may fetch a backlog kept that right while its peer was paused, until the heartbeat closed the connection. | It is a lease of 1 s. | the test takes 12.9 s before and 1.9 s after |
| It also kept the right while it read a long log of known records, as that of a refilling peer. | Only a page with 1,024 missing records takes it. A page in flight no longer undoes an adopted cursor. | not timed |
| A link to a peer that has just connected still waits for its backoff. | Redial at once; reverted (commit "Redial a store peer as soon as it connects"). | `BenchmarkColdStart`: medians of 1.54 and 1.67 s before, 1.66 and 1.68 s after |

The refill now uses 30 s of CPU on the 3 cores that its five nodes share. The empty node stores the records in 5 s, and the source reads them in 8 s.
Most of the rest is the four peers reading the new log. Putting that off until the node has recovered was rejected, because a cold start would then
have to read it all. On real processes with 100,000 answers and 200 saves a second, also on 3 cores, a refill took 17.0 s before and 6.7 s after, one run each.
That gain includes the key filter and the new record format. The slowest save meanwhile took 304 and 310 ms, and the p99 of the shorter period rose from 186 to 292 ms.

### Cold start

The sixth [fault run](independent-fault-check.md#the-sixth-run) served about 7 s after a cold start. On one machine, with 20 sites, 10 coordinators, 1,000 queries/s and
5 cores, all store processes were killed and started 6 s later. The last coordinator answered after 2.3 s: 0.3 to 0.7 s to open the database, up to 1.4 s to
recover, and about 0.5 s for the clients. Rereading logs was a wrong guess: no traced page was above 30 KB.

A trace of each pull showed the cause. The first node to take its incarnation restarted the first collection of all others, so the nodes recovered one after
the other. That collection only finds the previous incarnation, and needs no unchanged vector. `BenchmarkColdStart`, three runs of 9 side by side, each row added to those above:

| change | median until all vote, s | slowest first save, s |
|---|---|---|
| none, but with the [probe](memory-snapshots.md) | 1.66, 1.69, 1.57 | 2.44, 2.27, 2.24 |
| A peer's incarnation leaves the first collection alone. | 1.39, 1.41, 1.51 | 2.12, 2.07, 2.21 |
| A pull that can no longer count is replaced at once. | 1.01, 1.22, 1.13 | 1.69, 2.09, 1.78 |
| A peer that connects is redialed at once. This had shown no gain before the two changes above. | 0.83, 0.78, 0.83 | 1.59, 1.44, 1.44 |
| A client replaces its running rollback check. Not kept: waiters then also wait for later checks, and p99 with two restarts was 312, 384 and 383 ms against 442, 297 and 304. | 0.84, 0.83, 0.84 | 1.10, 1.18, 1.08 |
| Instead, it replaces only a check that has run for 1 s. On a fake clock with silent nodes, a read took 3.3 s without this. | 0.84, 0.83, 0.83 | 1.36, 1.39, 1.34 |

| real processes, alternately | before | after |
|---|---|---|
| all nodes vote, s | 1.70, 1.90, 1.77 | 1.08, 1.18, 1.14 |
| every coordinator has answered, s | 2.25, 2.32, 2.34 | 1.66, 1.98, 1.55 |

The restart of one node gained nothing: 1.13 to 1.33 s before, and 1.17 to 1.44 s with the probe's round trip. The 7 s were not reproduced. That run cut the power, which closes no
connection, so TCP's retransmission backoff may explain the rest; this was not measured. Its 52% of failed calls were not measured again either. A cold start still needs every node.

## Rollback of a majority

**Problem.** Three disks on old snapshots merged with the other two and served. An answer that only they had held returned 404 and could be saved
again, although the other nodes had read further in their logs. [docs/store.md](../docs/store.md#rollback-of-a-majority) lists the cases.

| option | outcome |
|---|---|
| Take a cursor beyond the peer's log as the evidence. | Rejected on paper. It also fires for a rollback that has long been repaired, and after 32 restarts that the reader missed. |
| Compare log ends. | Rejected on paper. An interrupted recovery lengthens the old log, so the stamp is frozen when a node stops voting. |
| Stamps of incarnation and log end | Kept. They are compared as of the start of a cold start's second pass, since a peer may recover after it has reported. |
| Clients send stamps with each request. | Rejected on paper: after the recovery the node's stamp is higher again. Reading the latest write back is direct proof, and costs no message per query. |
| Check only when the vector changes. | Not enough. Five disks that go back by exactly one start take the same vector again, so a new connection starts a check too. |
| Let the nodes refuse to vote. | Rejected. Sites could not write their budgets back, and `token resume` already is the command that accepts a loss. |

The first version counted a newly initialized disk as lost. The simulation, which now fails on any report within the store's limits, found that at seed 5.
Three old disks beside two current ones usually lose nothing, since every accept goes to all nodes. They still suspend the API, because nobody can show it.

## CPU and catch-up

The goal of well under 1 ms per write is missed. A first profile at 5,000/s had 19% in system calls, 12% in the scheduler, 14% in Pebble lookups of absent keys
(mostly cache misses in the memtable) and 8% in applying batches. A write is about 30 small messages, so at 200/s wake-ups dominate.
Five real store processes took 1.3 ms per query together at 3,000 queries/s.

| change | result | kept |
|---|---|---|
| one sorted batch per value, and maps instead of LRU lists | 2.4 to 2.7 ms before, 1.2 to 1.5 ms after, but also with 8 processors instead of 32; not separated | yes |
| last-level Bloom filters, through an iterator | on paper they exceed the cache at a billion keys, and each is megabytes | no |
| storing one fetched batch while the next is in flight | no gain shown: 5,600 answers/s before at 200,000 answers, 4,700 after at 1 million | yes, since it hides the round trip of a distant peer |

[store-cpu.md](store-cpu.md) continues this work.
