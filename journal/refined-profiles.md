# Regimens, `after` and `ecog` at a site

## Problem

Boards compare regimens in patients with the same history. A site knew one grouping of courses, the classes, and its guard compared only packets of that grouping.
The new profiles are about four times as many, and must share the guard's history. An import of 200,000 patients may take 60 CPU-seconds and 4 GB.

## Decisions

| question | choice | other options |
|---|---|---|
| Where are regimens counted? | Further rows in the one table: one per course and list in its lineage. Matching, the guard, tallies and the audit export are unchanged | Mapping drugs to rows at each match would save two thirds of the rows, but a patient's equal rows would no longer be adjacent, which every loop relies on. Not built |
| How is a refinement matched? | As a further posting list. The enumeration divides each list by refinement | On demand isolated 44 to 195 patients in an earlier simulation ([network-version-4.md](network-version-4.md)) |
| Does a changed history correct a patient? | No. It moves rows between sets, and the guard rules on sets | Otherwise the import after an upgrade would charge every packet again |
| ECOG in the comparisons | 2 or more has strata of its own; unknown stays with 0 and 1 | Three groups would put more courses into strata of under 3 patients, and change every fingerprint. Neither effect was measured |
| Evidence of an earlier release | The site is missing, with its coarse bound | Abstaining would report full coverage from the few sites that have imported. Its stored drugs lack the lines without an outcome, and do not say whether a regimen is complete |

## Packets of two levels

Equal patients do not make two levels safe. A patient with two platinum regimens has one course by class and two by regimen, so the totals differ by that one outcome.
Comparing row names would find every patient different. So each sketch has five further moments, over the line and outcome of each distinct course,
and packets of different levels or lists conflict if 1 or 2 patients differ in those. The other moments are computed on demand by matching a release again;
these are stored, because nearly every regimen packet has the patients of a class packet.

`TestGuardCoversEveryDimension` passed 100 histories of 8 versions (`-named-seeds 100`). Its first run failed on every seed: omitting a patient added their moments instead of subtracting them.
A second bug showed as a crash at 20,000 patients: a repeated set was ordered before its first occurrence, across two refinements.

| matching patients kept, % | class | regimen | `after` | both | `ecog` | `ecog` by regimen |
|---|---|---|---|---|---|---|
| 157 TCGA sites | 83.6 | 78.1 | 79.3 | 69.3 | | |
| 500 synthetic patients, two imports | 81.9 | 80.2 | 79.9 | 78.5 | 96.3 | 93.2 |

Variants with 3 or 4 patients get 838 of 855 packets by class at the TCGA sites, and 690 of 1,122 by regimen.
After 12 imports that keep the whole history, the class level of 1,000 patients keeps 80.25%, against 80.35% without the new profiles.

## Cost

`BenchmarkBuild` with 200,000 patients, 70% of whose courses have an ECOG; one thread of a busy machine, one run each.

| step | s | heap MB at 20,000 patients |
|---|---|---|
| before | 12.6 | 8.8 |
| every new profile with all sections | 87.7 | 34.6 |
| no blocks for their pairs of biomarkers; row bitmaps for frequent terms; their tallies from 128 courses, not 32 (not timed apart) | 57.1 | 27.3 |
| refined profiles have no blocks, and the exclusions of their parent | 44.2 | 24.4 |

In the first version, sections took 53 s. Of that, 20 s matched a set again to move 3 patients out of a block, mostly by galloping through the long list of ECOG 0 to 1.
The bitmaps and the fewer blocks together took all matching from 27.8 s to 8.7 s. No function has over a tenth now.

| 200,000 patients | before | after |
|---|---|---|
| first `site import`: CPU s; peak MiB | 19.2, 19.8; 566 | 53.4, 53.6, 59.0; 1,575 |
| the next month's | 24.8, 28.3; 723 | 76.8, 79.8, 80.8; 2,114 |
| file MB; heap MB while serving | 70; 79 | 177; 238 |
| catalog MB; seconds to build it | 6.3; 1.8 | 14.2; 7.5 |
| µs per uncached reply: class; regimen; regimen with `after` | | 2.1; 3.1; 5.9 |

A later import misses the target. It enumerates the whole previous version again, only to find the few thousand releases that were sent.
A history that stores the sent releases would remove that pass.

The catalog has a second table. Both levels of a profile share a token, and the table omits a regimen-level profile whose bound equals that of its classes or is one step lower.

Five minutes of the peak's traffic cost a site of 2,000 patients 8,151 points by class and 8,356 by regimen. They cost 13,526 if half ask by regimen, 30% have `after` and 10% `ecog`,
because the levels are different releases (`BenchmarkNamedDimensions`).

## Wrong guesses

- I expected 3.4 times the time, from the number of rows. It was 7 times: a block under the general list is never its tissue's own packet, so each needs the guard.
- Deciding all blocks last let the new profiles change the blocks of the class level. That level is now complete first, so a checker of class-level traffic can skip the rest.
