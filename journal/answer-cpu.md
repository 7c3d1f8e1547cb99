# The cost of an answer, apart from its gather

## Problem

On 32 cores, half of the queries of a cold burst at 4,000/s failed, and the store's read and save took about 450 ms each.
6,000/s allows 3.7 ms of CPU per query. The aim for HTTP, decoding, pooling, rendering, the store and the generator together was 1.4 ms.

## Roofline

| part | µs per query | why |
|---|---|---|
| SHA-256 of the packets document | 100 | about 190 KB at 2 GB/s; the API fixes the digest and the members |
| decode, fit and render 400 packets | 100 | 24,000 counts, read about four times |
| HTTP, both ends | 80 | four socket calls and 25 KB |
| five store nodes and their client | 250 | 4 KB written twice on each, and 5 batched socket calls |
| in all | 530 | |

These are estimates for a core with an idle sibling. On a full machine the same hash takes 160 µs.

## Method

A scratch build replaced the gather by a sleep of about 120 ms and the recorded replies of 400 sites. The 60 coordinators, five store nodes, round trips, ordinary tokens and
generator were real. Each row is one cold run of 8 s at 6,000/s, sampled with `perf`. Other work took 40% of the machine, so **only large differences decide anything**.

| change, each on top of the one above | coordinators, µs | store, µs | generator, µs | p99, ms |
|---|---|---|---|---|
| start | 1,966 | 797 | 377 | 30% failed |
| the plain client runs an exchange on one goroutine; from here on the runs had a higher priority | 1,935 | 887 | 226 | 1,969 |
| a gather's 190 KB of sites and counts are reused | 1,798 | 867 | 226 | 1,957 |
| packet cache | 1,769 | 914 | 224 | 1,441 |
| one chunk per 512 sites instead of 100 | 1,727 | 904 | 243 | 1,010 |
| a request for bases is copied before it is queued | 1,854 | 820 | 245 | 1,233 |
| the same with 100 sites per chunk (not kept) | 2,086 | 842 | 271 | 19% failed |
| 32,768 cached headers per generation instead of 8,192 | 1,722 | 697 | 287 | 973 |
| the store counts prepares as its load, in windows of at most 400; batches of up to 40 ms | 1,664 | 662 | 265 | 730 |
| a node caches the bases of chunk families | 1,583 | 646 | 262 | 323 |
| the fit skips a packet's unused therapies; huge pages | 1,548 | 615 | 238 | 347 |

- **Bases.** A queued request for bases aliased the connection's buffer, so the next frame overwrote it. Coordinators got no base and sent whole chunks,
  of which each node then computed a delta: 176 µs per query, and 70 after the fix. The tests had sent one request at a time.
- **Load.** The node's rate covered the last complete half second of accepts. So the first 0.65 s of a burst had no batching and sent every accept twice.
- **Header cache.** The peers' logs listed keys that had already left it, which cost 92 µs of lookups, and 13 afterwards.

## The packet cache

An entry keeps the decoded and rendered packets of a profile from its third query, among the latest 256 profiles. A reply must equal the cached bytes.
`BenchmarkAnswer` goes from the replies of 400 sites to the stored record, with every therapy at every site. Three runs on a busy machine, in µs:

| therapies | uncached | cached | read of the record |
|---|---|---|---|
| 12 | 865, 753, 899 | 602, 477, 609 | 812, 665, 805 |
| 40 | 2,053, 2,018, 2,352 | 1,629, 1,225, 1,761 | 1,352, 1,162, 1,366 |

A hit saves 0.27 ms. In the cold run above the gain is within the noise: each of 60 entries sees only 800 queries, and pays for filling its cache.
Relays still send every packet to the entry.

## Compaction

With real sites the store took 4.1 cores at 4,000/s, 35% of it in Pebble's background work. Budgets and quotas are small registers that lay between 640 MB
of catalogs. Each new version deletes the old one, so the first compaction of a burst rewrote every catalog on all five nodes.
A scratch test replayed that pattern on one node's database, with three rounds of 50,000 answers. One run each:

| option | MB compacted per round | µs per answer in round 1 |
|---|---|---|
| before | 861, 524, 461 | 152 |
| a base level of 64 MB | 812, 373, 207 | 159 |
| tables split at the key prefixes | 868, 468, 359 | 186 |
| deletions with a size, and 64 MB | 833, 245, 294 | 101 |
| level 0 three times as deep | 981, 421, 312 | 114 |
| value separation | 12, 28, 46 | 46 |
| **small registers under their own key prefix** | 10, 28, 36 | 47 |

The first three rows ran on a busier machine. Value separation was rejected: by its source, Pebble 2.1.7 panics on a corrupt blob footer and does not check at the start that blob files exist.

## Refusals

A refusal precedes routing, authentication and parsing, and reuses its encoded response. Before that change it cost the coordinator 114 µs and the generator 123 µs, on a
machine where each request woke an idle process. Only 19 µs were in the handler; the rest is `net/http`, sockets and wake-ups. The gain was not measured by itself.
Holding a refusal back would slow the retries, but it would occupy the client's connections. It was not built.

Under overload a waiting query was fitted about five times. It is now fitted only when its coverage is met and a packet has changed.

## The whole cluster

400 full-size sites on 32 otherwise idle cores, from a cold start, with the plain client. One run each. 775a2a7 lacks the changes to compaction and refitting.

| commit | load | failed | mean read, ms | mean save, ms |
|---|---|---|---|---|
| ac8eb48 | 4,000/s for 8 s | 51% | 450 | 462 |
| 775a2a7 | the same | 0.3% | 208 | 219 |
| 775a2a7 | 6,000/s for 8 s | 28% | 216 | 222 |
| 775a2a7 | 12,000/s for 6 s, ignoring `Retry-After` | 87% | 208 | 293 |
| ac2d1fb | 3,000/s for 8 s | 0.06% | 77 | 65 |
| ac2d1fb | 4,000/s for 8 s | 0.09% | 106 | 89 |
| ac2d1fb | 6,000/s for 8 s | 2.7% | 177 | 160 |
| ac2d1fb | 12,000/s for 12 s, ignoring `Retry-After` | 53% | 188 | 171 |

ac2d1fb also has changes to the sites, the rounds and the credit. It answered 4,718/s of 6,000/s and 4,985/s of 12,000/s, where the generator and the kernel's threads took 2.3 cores.
Counting only errors as misses, p99 was 525 ms at 3,000/s and 735 ms at 4,000/s. The store took 2.9 cores at 4,000/s, against 5.0 at first.

At 200/s with the Go client, the quota took 0.0 ms on average, computing 0.4 and the save 47. The slowest 1% of the first 4 s saved in 50 ms; their excess was in the gather.
That run has delays but no congestion window, so it cannot show TCP's slow start.

## Reads

400 sites on a busy machine, with the nearest store node 16 ms away. Medians of 21 requests, and of 5 for the command.

| request | ms |
|---|---|
| re-read; the page's view | 20; 21 |
| a saved consultation; the list of 21 recent answers | 45; 121 |
| an auditor's answer; packets; verification; consultation | 71; 71; 84; 193 |
| `oncopool verify` | 152 |
| CDS Hooks, with its query and the signing of a token | 171 |
| the page's new consultation, of three queries | 232 |

The last was the worst, at 338 ms on another busy machine. Its other endpoints now start when the store has shown the id to be unused. `verify` took 281 to 478 ms there. It now reads
both documents at once, and no command compiles a pattern that took 39 ms at the start.

`BenchmarkStoreHistory -history-answers 200000 -refresh-answers 100000` stored 3,991 bytes per answer, with 30% new profiles and two imports at every site. The p99 of a re-read was 84 ms, with every node 80 ms away.
A run of 865,000 answers, a whole week with weekly imports, was stopped after 270 s without a result.

## Not built

| option | estimated gain |
|---|---|
| shorter keys and three decimals in the packets document | 25 µs |
| the packets first in that document, to reuse the hash's state | 15 µs, because one paused site changes the prefix |
| decoding the request once, outside the OpenAPI validator | 40 µs, for a second set of validation rules |
| longer batches to the two distant store nodes | 50 µs, but their peers would copy the records to them first |

## Distance left

These parts cost 2.4 ms on a full machine, against 3.1 before, the aim of 1.4 and a roofline of about 0.85 at that machine's speed. **The aim is missed.**
No function but the hash has over 4% of it. The documents take 0.34 ms, the decision 0.23, HTTP 0.2, the store's client 0.33, and the Go runtime 0.2.

## Method 5

Method 5 had not been profiled. At 3,500/s on 400 sites its coordinators took 5.4 to 5.5 ms per answer, against 4.5 for fc7bf43e with method 4.

A scratch test replayed the real replies of synthetic cohorts through the gather, from a cold cache to the stored record: 1,000 queries of the benchmark's traffic (500 at 2,000 sites),
with 2% of the sites offline and 1% late. `BenchmarkAnswers` in `internal/testbed/entryload` is a smaller form of it. The builds ran side by side, and the host stole about 65% of the time.
The replay hashed every answer, advice and stored body, and each change below left that hash unchanged.

| µs of CPU per answer in three runs; KB allocated | fc7bf43e, method 4 | f34d8ada, method 5 | now |
|---|---|---|---|
| 40 sites | 420, 507, 558; 79 | 644, 652, 694; 215 | 492, 496, 622; 73 |
| 400 sites | 1,443, 1,454, 1,572; 138 | 2,130, 2,139, 2,164; 941 | 1,580, 1,602, 1,614; 151 |
| the same with regimens, `after` and `ecog`, on smaller cohorts | 1,331, 1,381, 1,562; 152 | 1,683, 1,811, 1,979; 634 | 1,436, 1,486, 1,593; 157 |
| 2,000 sites | 3,525, 4,143, 4,353; 306 | 5,384, 5,410, 5,517; 2,431 | 3,547, 3,632, 4,295; 347 |

The last column includes the entry's changes to its packet cache. Method 5 now costs about what method 4 did in the release, and no less.

Each change was measured in one pair of runs at 400 sites, or at 100 where it says regimens. The times are those of the decision, as the least of four passes for each query, except in the first row.

| change | its own gain | kept |
|---|---|---|
| a block's arms are no longer allocated: they escaped through the interface of the method versions, also under method 4 | 1,498 to 1,167 µs, and 770 KB | yes |
| a fit's matrices come from an arena, and its products and solutions take several rows at once | 659 to 630 µs and 55 KB; regimens 709 to 668 µs and 126 KB | yes |
| `posterior.SumCache` subtracts and adds the packets that differ from a profile's earlier sums | 658 to 523 µs, for 12 KB more | yes |
| terms that are zero are skipped, and the draws take two passes fewer | none at class level; regimens 722 to 653 µs | yes |
| the queries of a regimen list share its rows, so that the rules' cache recognizes them | not measured by itself | yes |
| equal packets are grouped by a hash table and not sorted | the sort was 5% of the decision at 2,000 sites; the gain was within the noise | yes |
| packets summed in the order of their number of therapies | none: 645 against 693 µs | no |

The last row was the wrong guess: the short loops seemed bound by mispredicted branches, but they are bound by their number of instructions.

The sums are integers and each packet's terms depend on no other packet, so the cache gives the same bits. It compares the bytes of every packet that the query has received, and holds nothing that a query could use without them.
Packets with noise depend on the therapies in use, and are added afresh. A verification never uses the cache, so every checked answer tests it.

### What stands in the way

At 400 sites the profile is flat: the sums of the profiles that miss the cache 13%, the clinical rules 13%, decoding 9%, the packets document 9%, its SHA-256 8%, the fit 7% and the missing sites 7%.
The digest covers 190 KB that start with the query's id, so no state of it can be reused. Whole fits cannot be reused either, because nearly every query of a common profile lacks other sites.
In the release's profile at 3,500/s, the posterior and the documents are 18% of the coordinators' time, or 0.8 of 7.5 ms. Removing them altogether would not reach 4.4 ms.

The store was profiled at 2,000 sites and left unchanged. Its largest parts are the log's writes and syncs with 17%, the scheduler with 12 to 14%, and socket writes with 10%.
Reading an existing record for a prepare takes 6 to 7%, which a cache of small registers could save.
