# The stored form of an answer

## Problem

At 400 sites the answer document is 23 KB and the packets document 150 KB. Both must be returned byte for byte
forever, from at most 4 KB per answer. A release id alone is 16 incompressible bytes, so the packets of one common profile
cannot fit; they have to be shared between answers.

## First design: chunks of consecutive sites

Only the last was built. The others were ruled out by arithmetic, with a 32-byte hash per reference.

| option | cost per answer |
|---|---|
| each packet is a chunk | 12.8 KB of references |
| each region's replies are a chunk | 1 KB of references at 30 regions and 3.2 KB at 100; any missing site makes a new chunk |
| at most 24 runs of at least 25 consecutive sites, holding only packets and catalog bounds; short runs and the missing sites stay in the body | 0.66 KB of body and 0.49 KB of references |

It took 2.0 KB per answer and node at 400 sites, and 14.7 KB at 2,000. A run then has 84 sites and 3.5 KB, and is stored again when
one of them is late, goes offline or refreshes. That is 4.5 new chunks per answer, and it does not fall with more traffic: between two
queries for a rare profile, most of its runs have changed.

## Second design: the store keeps differences

A model replayed the replies of 400 synthetic cohorts under the outages and refreshes of `BenchmarkStoreHistory`, for a sample of the segments
(commit "Try slabs of counts, a shorter list of sites and models of the stored size"). The figures are bytes of segments per answer at
2,000 sites, with 70 bytes of overhead per chunk. References add 16 bytes per segment, and the body 0.7 KB.

| option, 84 sites per segment unless stated | 150,000 answers | 1 million |
|---|---|---|
| floor: one copy of each profile's segments | 2,857 | 760 |
| counts packed into bits, and nothing else | 11,385 | 10,562 |
| the coordinator refers to its last, fuller chunk and masks the missing sites; one coordinator, unlimited cache | 8,235 | 8,107 |
| the same with 200 coordinators | 11,386 | 10,504 |
| the store keeps a delta from the last full chunk of the same profile and segment, if it is at most a quarter of the chunk | 3,540 | 2,265 |
| at most an eighth | 3,542 | 2,355 |
| a new base once the deltas add up to one chunk | 3,553 | 2,242 |
| chains of up to 8 deltas | 3,656 | 2,229 |
| a quarter; the base is found by a min-hash of the content, with no help from the record | 4,056 | 2,673 |
| a quarter; 200 sites per segment | 3,502 | 2,968 |
| a quarter; 100 sites per segment (kept) | 3,511 | 2,523 at 8 million, over two refreshes of every site |

The mask was the first guess, and it was wrong twice. It covers a site that goes missing, but not one that returns or refreshes. And each of
200 coordinators sees a rare profile too seldom to hold an earlier chunk. Only the store sees all the traffic. Chains and a running total gain under 2%,
for more reads or more state. A chunk therefore starts with an 8-byte family, and the node does the rest (`store/acceptor/delta.go`).
The answer still holds only the replies to its own query: the store returns the bytes that it was given.

A delta names its base as a value names its chunks. Catch-up therefore copies deltas unchanged, with no new code. Nodes may choose
different bases; a delta always follows its base in the log, so no cycle can form.

With deltas, a segment can be long. An answer of 400 sites has 5 chunks instead of up to 17. Packing a packet's counts at one bit width, and dropping
the length, state and therapy count from a segment's entries, took the segments of an average answer from 15.6 to 13.5 KB.

| disk per answer and node, one run each | before | after |
|---|---|---|
| 150,000 answers of 2,000 sites, `BenchmarkStoreHistory` | 14.7 KB | 4.9 KB |
| 1 million of 2,000 sites, one acceptor on Pebble in one process | not run | 3.8 KB |
| 1 million of 400 sites; before from `BenchmarkStoreHistory`, after from one acceptor | 2.0 KB | 1.2 KB |

At 150,000 answers, the first copy of each profile alone takes 2.9 KB. The one-acceptor runs reuse the replies of 8,000 first-seen profiles under
new release ids. The margin at 2,000 sites is small: the average was 3.7 KB at 750,000 answers, and rises again as the bases age.

A delta costs the node two lookups and the S2 encoder, under its mutex. For one acceptor, with the variants at the same time on one core,
one run each, in µs of CPU per answer:

| | on the voting thread | in the background |
|---|---|---|
| 400 sites: 25 per segment, no deltas | 34 | 41 |
| 100 per segment, no deltas | 25 | 37 |
| 100 per segment, deltas | 54 | 36 |
| 2,000 sites, without the header filter: 84 per segment, no deltas | 170 | 152 |
| 100 per segment, deltas | 277 | 122 |

This leaves out what fewer chunks save in the messages and the copying of logs. `BenchmarkStoreCPU` includes it. At 400 sites and 500 saves/s, in one run
of both at the same time on two cores, five nodes took 1.34 ms per answer with 25 sites per segment and no deltas, and 1.35 ms with the kept design.
The clients took 0.43 and 0.39 ms, and an answer had 2.44 and 0.88 new chunks. Not tried: a cache of the bases in memory.

The 2,000-site run of `BenchmarkStoreHistory` had two cores for all processes, and gave no latencies. The empty node caught up, but the last probe
never ended: 5,500 saves, which have no deadline there, kept timing out and preparing again, and no further accept arrived (a livelock, see `dependency-audit.md`). The size above is from before that probe.

## CPU at the entry

The entry spent 1.0 ms per query on parsing, deciding, rendering and encoding, and the aim was half of that. The benchmark is in the commit named above:
synthetic traffic on 400 sites, of which 336 send a packet on average, with the L2 cache flushed before each query. Runs one after the other
differed by up to 50% on the shared machine. So the variants ran at the same time on one core, and measured their thread's CPU time.

| µs per query, three runs | before | after |
|---|---|---|
| starting the gather | 34, 29, 31 | 37, 28, 28 |
| parsing and merging | 143, 114, 109 | 98, 70, 67 |
| `Decide` | 135, 108, 112 | 114, 84, 80 |
| `NewRecord` | 431, 334, 344 | 309, 239, 232 |
| `Encode`, and hashing the chunks | 130, 104, 107 | 77, 60, 59 |
| in all | 874, 689, 702 | 635, 480, 465 |

Both documents kept every byte.

| change | its own gain per query, in three runs | kept |
|---|---|---|
| counts at one bit width, read without a branch per count | parsing: 59, 42, 37 µs | yes |
| the same encoder in segments; one list of sites per roster; fewer chunks | encoding and hashing chunks: 60, 48, 41 µs | yes |
| each site's JSON text rendered once per roster; short numbers in one store; the answer rendered in place | rendering: 140, 101, 85 µs | yes |
| of that, a fraction's length from its bits and not from a loop | 9, 8 µs (two runs) | yes |
| empty counts add zeros in the contrast, instead of a branch | 9, 13, 14 µs | yes |
| the same in the bucket sums | 11, 3, 7 µs | yes |
| no new decision unless a site has changed | 30,203 of 46,128 calls in the gather's simulation, which is full of faults; nothing for a gather that does not wait | yes |
| hashing the packets document in blocks of 4 KB | 2, 1, −4 µs; −3, 4, 0 µs with the L3 cache flushed too | no: "Hash the packets document in one piece again" |
| one allocation for the counts of 64 packets | 11, 10, 8 µs of parsing, but 1, 10, 10 µs in all | no: it needs a parser with state in every caller |
| the sites' fixed fields first, so that their SHA-256 state could be cached; measured by leaving them out | at most 36, 29, 35 µs | no: each reader would have to join three lists |
| a table of the `std_error` texts for counts under 32 (measured earlier) | 78, 84, 68 µs | yes |
| digits written in pairs (measured earlier) | none | no |

Skipping zero counts was the expected gain in pooling, but the code already skipped them, and the mispredicted branch cost more than the additions.
Reusing the replies' received bytes was not built: encoding them again takes 24 µs, and keeping them would cost a copy and 24 bytes per site.

The aim was missed. SHA-256 runs at 1.4 GB/s here, so the 153 KB of the packets document and the 20 KB of chunks alone take 125 µs.
The API fixes that digest and the members of a packet, which are three quarters of the document.

## Drift and corruption

The record stores the decision's outputs, the warnings and the lists of therapies that come from the vocabulary. A read then never
depends on a later release's vocabulary, and a checksum turns any drift of the renderer into an error instead of other bytes.
`TestCorruptRecordIsRefused` found that the first version of `formatFraction` panicked on a negative rate from a corrupt record.
