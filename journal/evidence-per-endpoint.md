# Evidence per endpoint, and rebuilds without an export

## Problem

A version held one response per course, under the index of a listed therapy. Method version 2 needs three endpoints,
regimens with several therapies or none, and case-mix fields. Every change of the vocabulary made all sites import again, and
the files were plaintext.

## Rows

| option | finding |
|---|---|
| One table and index per endpoint | Not built. It reuses the old code, but triples the index and needs a fourth for the coarse catalog. |
| **One index over all courses, and a parallel row array per endpoint** | Chosen. A course without an outcome or a listed therapy is a zero row. The index gives the coarse catalog directly. |

A correction renews a patient's rows for one endpoint only. Otherwise each 12-month outcome that becomes known would
renew, and charge again, the patient's response packets.

## Identity across definitions

A packet is free if its release id is in the ledger, and the guard compares sketches across versions. Both depended on a
therapy's index. Each site now gives a therapy a permanent id, and hashes findings as they were imported.

- A row without a new endpoint or a combination has the fingerprint of format 2. A new formula would have made the first
  import after the upgrade correct every patient and charge every packet again.
- Noise was drawn by a count's index. Adding one therapy would have moved each failure count's draw to its neighbour, and
  two packets would have revealed exact counts. Draws now follow the permanent id.
- The therapies that a criterion names were computed at open. A later vocabulary would have changed what an old version
  matches, and with it the audit export and the recomputed history. They are now stored.
- Format 2 has no therapy names. Comparing target genes misses a swap of two untargeted therapies, so the site reproduces
  the old digest from 6 KB of the old default definition. Only a network with its own vocabulary falls back on target genes.
- A migrated packet keeps its id and gains the case-mix fields. Keeping its bytes instead would leave the most common
  profiles unadjusted until 3 of their patients change.

## The guard

The rule on patients spans endpoints. The rule on courses does not: two endpoints count different outcomes, and comparing
those would make omissions depend on outcomes. Strata and combinations have their own moments. With one shared set, ten new
combination flags would hide one restaged patient, whose outcome the excess would show.

Percent of patients lost on TCGA courses, over all profiles with a cancer type and one altered gene or variant, before codons
and gene families were criteria:

| order | response | 6 months | the same, no stage or line | stage and line |
|---|---|---|---|---|
| the 6-month endpoint alone | | 10.1 | 10.7 | 8.5 |
| tier, fields given, size | 19.3 | 11.4 | 15.6, 11.1 | 20.9, 10.1 |
| **then response first** | 18.5 | 11.5 | 14.8, 11.4 | 19.0, 10.5 |
| response before everything but rare variants | 17.9 | 12.1 | 15.2, 11.6 | 17.3, 11.7 |
| variants and genes together, by size, endpoint and number of equal profiles | 17.0 | 11.8 | 14.0, 11.3 | 17.3, 11.1 |
| by size, an open line first among equals | 18.7 | 12.0 | 12.1, 6.4 | 27.1, 17.1 |
| no stage or line first | 20.3 | 12.5 | 6.8, 4.4 | 26.9, 14.1 |

None of 28 orders brought the response endpoint under 16.9%: its sets are mostly of 3 to 5 patients. Trying every
combination of omitted patients gained at most 0.2 points. The orders that gain a point give up the priority of variants.

## Unsent releases

Rare variants (3 or 4 patients, counted per endpoint) that are answered after 24 monthly imports, with 10,000 queries a month:

| history | 20,000 patients, of 5,144 | 1,000 patients, of 519 |
|---|---|---|
| none, as at a first import | 5,120 | 499 |
| **sent releases** | 5,089 | 459 |
| all releases | 4,565 | 437 |

I expected pruning to remove over half of the erosion at every size. At 1,000 patients it removes a third under that traffic,
and four fifths (487) at 500 queries a month, which the test uses.

Holding first releases during the whole build would make a large site miss several seconds of queries at every import. So
the build runs without a hold, and is repeated with the whole history if a packet was sent meanwhile. The first version also
held during a store outage, when the new version cannot be registered; an existing test caught it. The cost of the choice is
that a site that is never quiet never prunes.

## Speed

Three endpoints and the new criteria give about five times as many exceptions and tallies. Workers now enumerate, sketch and
count, and one goroutine decides in order. CPU seconds for 200,000 patients with test results, on a saturated machine:

| step | before | after |
|---|---|---|
| sum hashes per stratum instead of copying rows, in batches of fixed size | 3.9 in slice growth | 1.1, but more time in row loads |
| load rows in groups of 64 without a branch | 10.9 in filtering and summing | 6.5 |

The deciding goroutine limits the wall time. Its CPU seconds on the default cohort, in three alternating runs at a load of 65:

| variant | runs |
|---|---|
| prefetch the history for 256 matches | 3.7, 3.6, 3.1 |
| workers pass on the rows of small sets | 3.2, 3.4, 3.2 |
| **both** | 2.6, 2.9, 3.2 |

## Speed of the final format

One synthetic site with three endpoints, on 8 cores of a shared AMD EPYC. Builds show the range of three runs.

    go test ./internal/site/disclosure -run NONE -bench '/patients=2000?00$' -cpu 8

| patients | 20,000 | 200,000 |
|---|---|---|
| first build, with the guard | 0.4 to 0.5 s | 3.6 to 4.0 s |
| monthly refresh | 0.4 s | 4.4 to 4.8 s |
| open | 0.03 s | 0.4 s |
| file | 6 MB | 55 MB |
| live heap while serving | 7 MB | 65 MB |
| uncached packet: common profile | 1.1 µs | 1.5 µs |
| first-seen profile | 2.0 µs | 2.8 µs |
