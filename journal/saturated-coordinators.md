# What a saturated coordinator spends

## Problem

400 sites on 32 cores saturate near 4,200 queries/s, against a target of 6,000. A cold burst of 8 s costs about 8 ms of CPU per answer: 4.6 in coordinators, 2.0 in sites, 1.0 in the store and 0.3 in the generator.
The target needs about 4.8 ms, at the 90% of the cores that pinned regions can use.

## Profile

`perf` on 200 sites in 15 regions, on 16 cores at 3,500/s. The coordinators took 2.4 ms per query there.

| part of the coordinators' time | % |
|---|---|
| the decision: sums 5.5, fit 3.2, missing and withheld sites 6.0, clinical rules 3.8, the rest 4.1 | 23 |
| sockets, TLS, the injected delay and the scheduler | 19 |
| the relay's requests and replies | 10 |
| both documents, of which SHA-256 is 3.2 | 9 |
| decoding the replies, and the closing rule | 8 |
| the stored record and the store's client | 6 |
| HTTP and validation | 6 |
| the collector's marking and sweeping; allocation is a further 7, spread over the rows above | 5 |

No function but `memmove` has over 3.3%. A query is decided 1.1 to 1.4 times, allocates about 190 KB, and finds its packets cached in a third of the cases.
The decision already ran outside the entry's mutex. The store is as flat: its largest parts are votes with 19%, and flushes and compactions with 13%.

## Runs

400 sites on 32 AMD EPYC cores under the common conditions, cold, 48,000 queries in 8 s from the plain client. Cells count the queries that were answered within 3 s, one number per run.
The answers were not checked. Equal builds differ by up to 9%, so **a single run decides only a large effect.** Each table is one machine, on which the variants alternated.

| variant | answered | coordinators' ms per answer |
|---|---|---|
| default | 33,922; 35,030 | 4.69; 4.67 |
| `GOGC=300` in every process | 36,807 | 4.35 |
| links between entries and relays paced twice as long | 35,609 | 4.29 |
| rounds of up to 90 ms instead of 60 | 33,923 | 4.52 |
| a tier of 10 entries; of 15 | 28,001; 28,910 | 5.28; 5.38 |
| each region's second coordinator unpinned | 28,728 | 5.37 |

| variant | answered | coordinators' ms per answer | kept |
|---|---|---|---|
| before | 35,950; 34,381; 36,607 | 4.57; 4.79; 4.44 | |
| [shared responses](relay-responses.md) and the small changes below | 35,893; 37,128 | 4.55; 4.40 | yes |
| and saturated links spend their relay's lead | 34,082; 35,867; 32,822 | 4.71; 4.40; 4.85 | no |
| and `GOGC=250` at the entries | 36,432; 35,948; 35,962 | 4.23; 4.32; 4.25 | the last change |

- **The collector** is the one clear gain: 5% more answers and 8% less time in the coordinators. A coordinator has one processor, so each collection also delays its region's rounds, and every query needs every region.
  It costs each entry up to 1.5 times its live heap, which is 100 MB or more. Networks of under 100 sites keep Go's default. A short run flatters it, because the larger heap postpones the first collection.
- **The lead.** At saturation rounds follow each other without a pause, so a near relay's slack is unused. The commit "Spend a relay's lead on the links' pacing in a saturated full mesh" gave it to the links,
  for a third fewer writes by calculation. The gather grew by about 20 ms, no CPU was saved, and the next commit reverts it.
- **The small changes** are reused matrices, a hash before the search for equal packets, a loop without a branch, no references after a large batch, and reused buffers in the injected delay.
  Their functions had 0.5, 0.9, 0.9, 1.0 and 0.3% of the profile, which bounds each gain. Together they are within the noise.

## Wrong guesses

- That a tier would pay at 400 sites, with a sixth of the links and six times the use of each cache. Each answer cost more, and in an overload it answered 18,641 against 31,653, since a refusal is then forwarded too.
  Its entries had two processors each; more were not tried.
- That the first cut of the credit is too deep. With 200 sites in an overload, the cores were as busy in the first seconds as later. With 400, each run used about 90% of the cores from its start to its last answer.
  The first second completes about 1,000 queries because a cold query takes most of a second, and cold caches make each cost more.
- That longer batches help an overload. With rounds of 90 ms and links of 135 ms, it answered 24,470 against 31,653. The gather took 340 ms instead of 250, which probably leaves the credit too little of its 600 ms.

## Distance left

Neither target is met. An answer needs 40% less CPU, and no single part offers 5% of that. In an overload at 15,000/s, the refusals cost the coordinators and the generator about 1.2 ms per answer, which is what the goodput lacks.

| not built | estimated share of the coordinators' time |
|---|---|
| one lock and one frame for all of a round's requests to a site | 2 to 3% |
| vector instructions for the draws | 2% |
| pooled memory for a query's responses | 1% |
| profile-guided optimization | within the noise in [an earlier trial](capacity.md#tried-afterwards), and every test would compile all packages again |
