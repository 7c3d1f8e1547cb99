# What an entry does under its mutex, and for each site

## Problem

At 2,000 sites an answer cost an entry 10 to 20 ms. At 1,000 queries/s a query spent 70 to 260 ms in the closing rule for 3 ms of work, while the entry used half of its two processors.
In a profile from [15 machines](where-the-time-goes.md), 31% of the entry ran under its one mutex: decoding 7%, repeated decisions 5 to 9%, the routes 5%, surveys 2 to 5% and responses 3 to 4%.
The readers of 100 relays waited behind that. An entry's memory also grew from 1.0 to 2.3 GB over a few loads.

## Method

`internal/testbed/entryload` has two benchmarks. Both use the load generator's traffic with 30% first-seen profiles, and the replies of real evidence versions.
The sites repeat 97 cohorts, which makes the search for equal packets 13% of an answer, more than in a real network.

- `BenchmarkEntry` runs a real entry in real time among modelled relays, with offline, paused and stalling sites. It has no sockets, HTTP or store client.
- `BenchmarkAnswers` goes from the encoded replies to the stored record on one goroutine.

**Unless a table states its steal time, the machine lost 54 to 62% of its time to its host,** which also stops the holder of a mutex. CPU times are therefore inflated, and latencies show little. All runs start with empty caches.

## The limit

A mean query of 2,000 sites has 1,000 packets: 64 KB on the wire, and 508 KB in the packets document. The API fixes that document's SHA-256, which takes 0.46 ms here.
Decoding and rendering each count once would bring that to about 1.5 ms with the decision. The mutex needs only the 120 responses and a few surveys, about 0.3 ms.

## Regional combining, not built

Method 5 sums integers, so a relay could send its region's sums. It could not omit a packet:

| step | needs of each packet |
|---|---|
| the packets document, its digest and the stored record | every count |
| the choice of the groups by cancer type, and the therapies in use for the packets with noise | the whole network's counts, before any sum |
| duplicate sites, a replaced or second reply, the two paths' copies | the packet itself, to take it out of a sum |
| the search for equal packets; the prescribers in the analysis of missing sites | every count |

A scratch test summed the packets of 1,000 queries by regions of 20 sites:

| for a mean query | packets only | with regional sums |
|---|---|---|
| bytes from the relays | 64 KB | 164 KB, counting only the 26,000 values that are not zero, without their positions |
| summing, three runs | 0.75, 0.77, 0.79 ms at the entry | 1.19, 1.15, 1.12 ms at the relays, and the entry then decodes and adds those values |

So combining would move at most 0.8 ms off the entry, add more than that to the network, and send 2.6 times the bytes. Rendered packets from the relays would be 9 times the bytes, to save 0.3 ms.
Decoding outside the mutex takes the same work off the contended path, and changes neither the wire nor the trust in a relay.

## Changes

`BenchmarkEntry` at 2,000 sites and 20 queries/s, which is one entry's share of 200/s. Three alternating runs of 400 queries, in ms per query. The CPU is that of `Submit` in a profile.

| each on top of the one above | CPU | of it, deciding | CPU under the mutex | all goroutines' waits for it |
|---|---|---|---|---|
| before | 11.1, 10.6, 10.5 | 6.3, 6.5, 6.2 | 5.2, 4.6, 5.1 | 230, 160, 216 |
| decoding and deciding outside the mutex | 9.0, 9.8, 8.9 | 5.1, 5.6, 5.2 | 1.2, 1.8, 0.8 | 17, 39, 36 |
| one decision in the first round | 7.6, 7.6, 7.8 | 3.7, 4.0, 4.1 | 1.1, 0.8, 1.6 | 14, 7, 31 |
| the three changes below, and [the cached sums](answer-cpu.md) | 6.6, 7.3, 6.6 | 2.8, 3.0, 3.3 | 1.2, 1.4, 1.3 | 7, 14, 26 |

The same builds at 100 queries/s, with 1,000 queries and 0 to 3% of steal time; * marks 28%. The CPU is that of the whole process, with the modelled relays.

| | CPU | waits for the mutex | p50 ms |
|---|---|---|---|
| before | 10.0, 8.8, 9.5 | 38, 34, 35 | 213, 213, 213 |
| outside the mutex | 9.4, 7.9, 9.0 | 5.4, 3.8, 5.5 | 211, 210, 210 |
| one decision | 5.9, 7.7*, 6.7 | 3.3, 53*, 4.0 | 208, 257*, 209 |
| the rest | 5.2, 6.4*, 5.8 | 3.3, 39*, 3.5 | 207, 234*, 208 |

In each row of both tables an answer listed 20.0 sites as late, which are the paused ones. The 2.5 to 2.8% of the queries that needed one failed, because the modelled relays did not yet report timeouts.

"Before" already has the repair of a sum that allocated 3.3 MB for each query, which this benchmark found. With that and all other changes to the method and the rounds, at 100 queries/s and without a failure:

| | f34d8ada | fd1a68c6 | steal time |
|---|---|---|---|
| 2,000 sites: CPU | 13.1, 13.1, 13.5 | 6.0, 6.8, 6.8 | 0, 17, 5% |
| waits for the mutex | 152, 312, 157 | 4, 12, 7 | |
| p50; p90 | 240, 275, 242; 307, 438, 299 | 210, 215, 210; 259, 265, 260 | |
| 400 sites: CPU | 2.9, 3.5, 3.8 | 2.2, 2.8, 2.3 | 0, 3, 27% |

The changes:

- **Outside the mutex.** A survey freezes the query. Its owner decodes and decides, while the items of further responses are deferred, and the closing rule then applies to the state and the time of that survey.
  A reply that arrived meanwhile used to cause a second decision, under the mutex. Now it does only if the answer could not do without stragglers, if it is one of many, or if the query would fail.
- **One decision.** After a decision had refused to omit the stragglers, each of their replies caused another. The query now awaits the end of its first round, and is not woken before.
  A profile with under 40 packets and an outstanding holder needs no decision to know that. A query whose one large straggler replies early now also awaits the small ones, which was not measured by itself.
- **Chunks.** A query's items and decoded counts lie in shared chunks of 16 KB. At 100 queries/s, one run each: 572 KB allocated per query instead of 734, a live heap of 110 to 117 MB instead of 123 to 137, and the same CPU.
- **One cache line** for a site without a packet: 4.10 and 3.88 ms against 4.10 and 4.16 in `BenchmarkAnswers`, and no gain at 400 sites. That is near the noise.
- **Rules and sums of more profiles,** within 16 KB for each site: 3.49 against 3.85 ms at 2,000 sites, in one run. At 400 sites, 32 MB gained nothing over 256 profiles.

## Memory

A pooled workspace kept the arrays of the largest profile that it had decoded: by calculation up to 9 MB at 2,000 sites, against a mean need of about 0.5. An overload holds hundreds of workspaces,
a failed query never returned its own, and `GOGC=250` multiplied the sum by 3.5. A query now holds what it needs, and the heap may grow by 384 MB or by its live size, whichever is more.
The growth to 2.3 GB was not reproduced on this machine, so this cause is inferred from the code.

## On 15 machines

One run each of 2,000 sites at 1,000 queries/s. The later build also has the changes to the rounds and the method, and two of its entries' machines lost half of their cores, so **only the shares compare.**

| | f34d8ada | deff0468 |
|---|---|---|
| share of an entry's CPU under the mutex | 31% | 22% |
| of all its CPU: surveys, responses, the start with its routes | 5%, 3%, 6% | 6%, 5%, 4% |
| decoding and deciding under the mutex | 12% | none |
| the largest coordinator's memory | 1,253 MB | 854 MB |
| a typical query's time in the closing rule; failed calls | 261 ms; 41% | 197 ms; 56% |

Both runs were overloaded. Queries then stay open for a second and are surveyed every 50 ms, and a starved host stops the mutex's holder.
On quieter machines, e3a94b04 failed 17% of the calls, had 19% of its CPU under the mutex, and **still spent 137 ms in the closing rule.** The machines with an entry ran 1.8 to 2.6 cores of coordinators, against 0.6 to 1.2 without,
and more coordinator threads were waiting for a core than running on most of them. That figure includes every wait for a processor, so the trace cannot tell how much of it is the mutex.
The benchmark, with a core for each thread and no sockets, does not reproduce it.

## Wrong guesses

- That a survey before and after the decision were the same. The first one sets the number of outstanding replies, with which the second noticed a backlog. Without that, a simulated outage missed its p99, with 318 ms against 262. The check is now explicit.
- That the decoded packets of frequent profiles save much. Without that cache a query took 4.47 and 4.24 ms, with it 4.50 and 4.14, and with one of 200 MB 3.92. At 400 sites it saves 5 to 9%, so it stays.
- That a queue of steps would help. It shortened the readers' wait and no query, because the steps themselves were long.

## Distance left

From the replies to the record, a query of 2,000 sites takes 3.5 ms against the limit of 1.5: the decision 43%, the documents 31%, of which the digest is 13, decoding 16% and the stored record 5%.
No function but the digest has over 6%. About 1.2 ms remain under the mutex, mostly cache misses in a query's per-site state, which each response finds cold. The sockets were a further 21% of a real entry.

| not built | estimate |
|---|---|
| a reader only sets a bit for each reply, and the owner reads the items | 0.2 ms less under the mutex |
| rarer surveys for a query that lacks hundreds of sites | up to 6% of an overloaded coordinator, in a profile of 200 sites; it would delay the turn to another relay |
