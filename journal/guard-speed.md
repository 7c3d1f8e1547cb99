# The speed of the guard and of the catalog

## Problem

A new cluster of 400 sites took 73 to 88 s, against 20 s in the first release. A site of 60,000 patients has 81,000 rows.
Three endpoints and the codon, exon and family criteria give it 366,000 distinct sets with 13.4 million rows, and 175,000 exceptions.

## Changes

All runs shared the machine, at load averages of 50 to 200. Compared versions ran at once, on one thread, with 200,000 patients unless stated.

| change | before, s | after, s |
|---|---|---|
| guard: gather a list's rows once and link them by stratum; prepare broad single-biomarker sets in list order | 9.7 | 7.9 |
| guard: moments on demand, which also halves a release's 136 bytes | 7.9 | 7.8 |
| catalog: no rows for an exception, prefetched lookups, one HMAC per 60 profiles at most, a radix sort (not timed apart) | 5.1 | 2.8 |
| a local cluster's import on one thread, not 32; CPU time for 60,000 patients | 7.7 | 4.6 |
| **all, guard,** CPU time | 11.0, 9.3, 10.9 | 6.9, 6.9, 7.2 |
| **all, catalog,** CPU time | 3.8, 4.4, 5.6 | 3.1, 1.8, 2.8 |

The aim of a several-fold gain is missed. No function has over 6% of an import now. A new cluster takes about 1,750 CPU-seconds: imports 1,000,
sites 390, coordinators 200 and the store 110. That was 81 and 88 s on the busy machine, and cannot be under 55 s on 32 cores.
`TEMPLATE` in `tools/benchmark.sh` avoids it for repeated runs.

## Equal decisions

Old and new code built four monthly versions of three synthetic sites, with pruning, noise and a new floor. The digests of all decisions
and tallies, the catalogs' counts and the retired releases were equal. The first attempt differed from the third version on:
it added the previous version's releases in another order, which decides between equally near conflicts.

## What failed or was not built

- A branch-free loop for the moments gained nothing, and computing them on demand gained little: matching the other set again costs most of what it saves.
- Transparent huge pages for the heap: 3.1, 3.6, 3.8 CPU-seconds against 2.9, 3.7, 2.9.
- Not built: storing the guard's counts for the catalog. It would save about a tenth of the start, but the second pass is what makes a bound follow the served packets.
- Not built: summing tallies from the finest strata, for an estimated tenth of an import.

## Later imports

With regimens, `after` and `ecog`, the second import of 200,000 patients took 75 CPU-seconds on a busy machine, against a target of 60. **The target is still missed.**

| part | CPU-seconds |
|---|---|
| matching and summarizing the sets | 17 |
| the sequential decisions | 17 |
| blocks and exclusions | 15 |
| finding the previous version's sent packets, by enumerating all of them | 7 |
| reading, writing and archiving the files | 8 |
| reading the export, and comparing it with the previous one | 7 |

Compared builds ran at once, each on one thread of its own core. All gave equal exceptions, tallies, sections and retired releases.

| change | before, s | after, s | verdict |
|---|---|---|---|
| moments of large releases while their rows are at hand; 100,000 patients, whole history | 41.8, 42.1, 42.2 | 39.4, 39.5, 40.2 | kept, with the next row |
| that and overlapped lookups in the overflow index; 200,000, pruned | 55.9, 56.9 | 56.5, 59.1 | no gain; kept for dense panels, whose profile shows those lookups, but not timed there |
| also keeping the rows of single-biomarker queries with long lists; the same | 55.9, 56.9 | 53.8, 56.7 | kept; a first import went from 43.0, 43.4 to 40.6, 41.3 |
| one read less of the previous file, and a faster DEFLATE encoder; from profiles | 8.0 | 6.3 | kept |
| a table of only the previous sections with exclusions; from profiles | 1.6 | 1.4 | not kept |
| profile-guided compilation without bounds checks; 40,000, shared cores | 12.0 | 12.9 | not kept |
| the heap in huge pages (commit c59251ae); 100,000, pruned | 27.4, 32.8, 36.0 | 34.5, 35.1, 35.2 | removed |

The first pair of runs with huge pages showed 20.6 s against 27.4 s, and they went into the import on that evidence. Later pairs gained 0 to 6%.
When nine builds started at once, a first import took 29 s with them and 21 to 26 s without.

The suspected `listRetired` is not the cause: a pruned import retires under 10,000 releases. It matters only with the whole history.
A whole import afterwards took 78 CPU-seconds, under another load, so these gains are below the machine's noise. Compiled code that is faster gains nothing, which suggests that cache misses decide.
A gain of a fifth needs fewer passes. The version could store where its sent packets are, which would remove the fourth row, and the blocks could be proposed in the pass that matches the sets.

## Dry runs, and a second look at the later import

A fault script gives a dry run of 200,000 patients 60 s on one core. It had begun to exceed that, which was a regression: the dry run ran the whole guard, and the guard has four times the profiles of the previous release.
Nothing in its report, and no check, reads the guard's result. The checks now precede the guard, so a refused export is reported early too.

| dry run of the next month's export, on busy cores | CPU-seconds |
|---|---|
| the previous release; one thread, beside the last row | 23.9, 23.5, 26.0 |
| before; several threads | 80.7 |
| **without the guard;** one thread | 10.1, 9.9, 9.8 |

The real import is unchanged, and **still misses its 60 CPU-seconds**. A profile of the second row, by stage:

| stage | % |
|---|---|
| matching and summarizing the sets | 25 |
| the sequential decisions | 23 |
| blocks and exclusions | 23 |
| the previous version's sent packets | 10 |
| reading the export and the previous version, and comparing them | 9 |
| garbage collection | 3 |

No source line has over 8% of the guard's time, and the first is the cache misses of gathering rows. Three passes match some queries again, for 2.0, 1.6 and 1.0 of its 64 s.
Caching those, and a later garbage collection, might gain 5 s of the 18 that are needed. None was built.

Enumerating only the profiles that the audit log names would remove most of the fourth row, and is wrong. A packet that was sent for one profile can still be current for another,
which was never asked, after the first has grown. The history would lose it.
