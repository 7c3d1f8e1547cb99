# A site's stream: parts, batches and slots

## Problem

At 387e735d a relay encoded and sent each request separately for each site, and a site sent every reply whole, however often it repeated.
A stalled reply showed only by a timeout. A first release that waited for a slow disk counted as the latency of its stream,
so the relay shrank that site's window and stopped awaiting it, also for replays. Consultations need several profiles from one view of the evidence.

A prototype without failure handling had suggested a log of rounds, a window of eight writes, and replies as a bitmap.
The bitmap and the slots were built. The window failed the simulations, so the credits stay.

## What was built

| change | mechanism | invariant |
|---|---|---|
| Parts | A request has up to 12 profiles. A fallback part is answered only after plain abstentions in the parts that it names. | The reply leaves whole, after one sync, and only while its version is still served. Otherwise the whole request is answered again. |
| Batches | A round is one message to each site. Its requests are encoded once for all sites. | A stream's ids are consecutive, and the site answers them in order. |
| Slots | A slot is a request without its query and requester. The relay evicts the oldest of 8,192, or at 16 MiB. | A stream defines a slot again whenever its generation differs, and a definition erases the reply at both ends. |
| Bitmap | Two bits for each request: skipped, waiting, unchanged or changed. | The site compares bytes only after it has decided, charged and logged this request. |

Since the site compares the finished reply, an import, withdrawal, pause, denial or changed demand needs no invalidation.
A reply that has waited for the ledger follows by itself, and uses its slot unless that was defined again meanwhile.
At first such replies were always whole, which is simpler. A burst of first releases then became one write of 5 KB, and a pinned schedule with a narrow uplink saved an escalation.

A site asks for batches when it attaches. The adapter for network version 5 is one branch in the relay's `writeRequest` and one function at the site.

## What waited for a sync

| cause | now |
|---|---|
| The relay took the sync for the stream's latency, and then withheld or did not await replays. | `CodeWaiting` acknowledges the request. |
| On one processor the committer was woken last, so it ran before the stream's writer and kept the processor until the runtime took it back. | The writer is woken last. This follows from the scheduler's order, and was not measured. |
| The ledger's and the cache's locks | Neither is held during a sync. No change. |
| The audit log's staging file is written through the page cache before a replay is sent. | Unchanged. It is never synced, but a file system that blocks such writes delays replays. No throttled disk was measured. |

A batch in which every request waits is held until the first of them is ready, and so needs no second write.
The first version held every such batch. On a blocked disk each was then acknowledged only by the next repeat, and the relay took that for a queue.
It showed as a broken build, `blocked-sync-counts-as-missing`, that the simulation no longer caught. Now only one batch is held until the next late reply.

## Measurements

32 AMD EPYC cores, 400 sites with full cohorts, `tools/benchmark.sh`, three alternating runs. Each ran 10 s of consultations by regimen on a cold cluster,
and then 5 s of queries from the plain HTTP client. The check re-read every answer, recomputed 0.3%, and had no case files. Cells are in the order of the runs.

| load | build | failed calls | p50 ms | p99 ms | CPU ms: all | coordinators | sites |
|---|---|---|---|---|---|---|---|
| consultations, 200/s | before, b98c004d | 0 | 210, 208, 207 | 423, 404, 441 | 84, 82, 81 | 40, 39, 38 | 35, 34, 33 |
| | batches | 0 | 204, 204, 207 | 415, 416, 468 | 82, 80, 84 | 38, 38, 39 | 34, 34, 35 |
| | batches and longer rounds | 0 | 212, 201, 204 | 479, 421, 407 | 85, 76, 80 | 40, 35, 37 | 35, 32, 33 |
| queries, 3,500/s | before | 602, 6, 6 | 456, 378, 410 | failed, 1,344, 1,459 | 8.7, 8.0, 8.3 | 5.3, 4.9, 5.1 | 2.2, 2.0, 2.1 |
| | batches | 136, 0, 6 | 396, 370, 368 | 2,466, 632, 783 | 8.2, 8.0, 7.8 | 4.9, 4.8, 4.7 | 2.2, 2.1, 2.0 |

**Batches save no measurable CPU for consultations, and they take about 82 ms against a target of 45.** Near the capacity they save about 5% at the coordinators,
and each run had a lower p99 than the one before it. These runs precede the limit on held batches and the slots for late replies.

| change by itself | result |
|---|---|
| References, in the simulation: one site's payload at 200 queries/s with a few recurring profiles | 17,000 bytes/s before, 550 to 610 with them |
| Repeating a skipped request at once, in the simulation with 1% stalls and one path | p99 194 ms before, 190 with it, and 181 without stalls |
| Slots, in `BenchmarkRound`, which has no transport | 111 to 192 µs per query with single requests; 147 to 162 with references, 198 to 210 with changed replies. Without a prefetch 168 to 230, and 270 to 316 with a slot that only appended |
| Rounds up to twice as long for requests with parts | Within the noise, as the table shows. Reverted; the code is in the commit "Lengthen the rounds for requests with several parts" |

The wrong guess was that bytes and frames matter at the peak. In a profile of 25 sites under consultations, computing new replies took 13% of a site's CPU,
commits 15%, socket writes 10%, the staging file 7%, and the scheduler, the poller and the runtime's monitor about 24%. A consultation also caused 600 to 670 requests
to 400 sites, where a query at 3,500/s caused 390. Whether second copies or second requests for withheld packets add them was not measured.

## What could not be deleted

Each row removes one mechanism, and runs the relay's tests and the simulations of links, overload and slow machines.

| removed | result |
|---|---|
| The credits, for a window of eight writes | Eight tests fail. Behind a narrow uplink eight writes hold seconds of requests, and escalations are saved for a healthy site. A site with a delay of 1.2 to 1.6 s gets its requests too late, and calls fail. |
| The retransmission budget | One pinned schedule with an uplink of 2,000 bytes/s saves an escalation. That is weak evidence, since any change of its trace can do so. |
| The passes for retransmissions, and the estimate of the service time | Those simulations pass. The test of a skipped request in a long round fails, because a site of network version 5 sends no bitmap. Try again once that version is gone. |
| The schedule of the rounds | Two of the relay's tests fail. Entries of both versions also pace by its result. |

With the credits, a site takes a subset of each round, so the open scatters serve as the log, and no separate log of rounds was built.

## The simulation

- It charges each request and reply of a batch as a message. Otherwise its overload would have disappeared.
- It checks the invariants of a relay and of a site's streams after each of their events. `TestStreamSchedules` adds two slots, stalled replies and sites of version 5,
  and catches the broken builds `stale-reference` and `slot-without-generation`.
- The tests of narrow uplinks run with references, with one slot, and with version 5. The first takes a tenth of what the site uses, which was 61 bytes/s with references.
  One whole reply to a standby relay then took 3 s, and an escalation was saved, as in the known issue of a slow write. That variant now counts 74 bytes of headers for each write. The other two have the former model.
- The pinned link schedules run with version 5 and with references. With one slot, seed 21019 meets that known issue too: one write of 5,424 bytes takes 2.7 s.
- `TestOutageFailsNoQuery` still passes only for some traces. With seed 2 it failed three cases before this change, and seeds 2 to 6 failed one to eight each with an early version of it.
  The slow queries mostly meet the return of the region: a restarted store node, or relays that attach again. A relay therefore keeps the order of its writes
  in small rounds, which left 39 of that test's 40 latency summaries unchanged.

## Plan for epochs and references

1. **Epochs.** An entry sends one message with its pending gathers, in the form of `KindBatch`, with slots of its own. The relay maps an entry's slot to its slot once, and so saves the lookup of the template.
2. **Reports.** A relay sends each entry one message for each round, with `BatchReplyEncoder`'s codes for each site of each gather, and the statuses and bounds as today's items.
3. **References.** A slot gets a counter for each site's reply, which each change or erasure raises, and the counter that each entry last received. Equal counters give `CodeUnchanged`.
   The rule of this stream then holds on both hops: a reply counts only with its code for this gather. A new connection starts without slots.
4. **Totals.** The entry keeps the decoded packets of a slot and their sums, and subtracts the sites without a code.
5. **Then delete** `KindRequest`, the passes, and the second path if a run with 1% loss allows it. The credits need another way to tell a queue from a delay first.
