# The memory of the guard

## Problem

A dense panel gives 200,000 patients about 46 million releases. The target is 4 GB for a site that serves while it imports or rebuilds.
A heap profile of a first import showed what grows. At 200,000, the heap had 4.4 GB after the class level, and the process 13 GB when I ended it.

| 20,000 dense patients: 3.8 million releases, 3.3 million exceptions | MiB |
|---|---|
| releases, 112 bytes each | 409 |
| hash maps: release by courses, overflow keys, exceptions, tallies, sections | 293 |
| overflow entries and candidate lists | 222 |
| records, and the sorted copy of the exceptions | 80 |
| live heap | 1,076 |

Two measurements decided the design. The releases have only 1.23 million distinct sets of patients, because endpoints and levels repeat them.
And the guard reads earlier releases nearly in the order of their creation: at 200,000, a cache of a twentieth of them missed 1.1 million times.

## Options

| option | verdict |
|---|---|
| Decide in parts, and drop a part's releases | Not built. Each later scope returns to the same patients, and the order of the decisions must stay |
| Store only queries, and match again | Not built. About 1.9 GB by estimate, and a retired release has no query |
| Map the existing structures from a file | Not built. Random access to 10 GB, and sketches on the disk unencrypted |
| Page the previous version's exceptions | Not built. 100 million lookups without locality, so the page cache would need the same memory |
| **An index of patient sets in memory, and the rest in encrypted pages** | Kept |

## Design

- `patientSetIndex` replaces the candidate lists and the overflow index. A key takes a slot of 4 bytes and is not stored, so growth reads the keys again.
- Any exact search finds the same conflicts. Their order followed from the lists, and `rankDifference` now derives it from the differing patients.
  Only the repeat of an earlier release's rebuild depended on the lists themselves, for sets of under 3 patients. `prefixLists` keeps that.
- `pagedList` holds the releases, their links, sums and moments, the new tallies and the retired releases. Its file is unlinked, and encrypted under a random key. A failed read or write fails the build.
- `packedTable` holds exceptions and sections in about 11 bytes for 16. The file keeps its format: `tableSplicer` writes the tables into the gob message, which the encoder would have buffered whole.
- Retired releases are read from the file as a stream. Prepared queries keep row indexes in place of rows, and `batchLimiter` keeps the memory independent of the cores.
- A large heap gets a GOGC down to 3, and during a build a memory limit just above it, because the runtime otherwise keeps a further tenth resident. The collector then took 4% of three cores.

## Measurements

One run each, on three shared cores of a busy machine. Changes within a row were not measured apart.

| state of the code | job, with a dense panel | peak MiB of the building process |
|---|---|---|
| set index, paged releases, packed tables | 20,000, first import | 665 |
| the same | 200,000, first import | 3,980 |
| also paged tallies and sums, row indexes, the batch limit | the same | 3,157 |
| also paged links, smaller caches, growth in place, no copy of the class level's exceptions | the next month's import, whole history | 3,301, beside 1,149 of the site |
| also no sketch for small prepared sets, and the memory limit | a withdrawal after that import | 3,174, beside 1,275 |

That withdrawal took 12 minutes and 1,070 CPU-seconds. It replaced a killed command and two killed workers, so the site deferred requests meanwhile.
The dense imports were not repeated with the last row's changes. With the whole history, the second file has 1.97 GB for the first one's 1.33.

| 200,000 ordinary patients, guard and file only | CPU-seconds before, after | peak MiB before, after |
|---|---|---|
| first import | 48.9, 45.7 | 1,428, 721 |
| the next month's, pruned | 66.3, 64.6 | 1,825, 941 |

Whole imports at a running site, with the old and the new build at once, took 73 and 70 CPU-seconds for the first, and 76 and 77 for the next. The peaks with the site fell from 1,511 to 901 MiB, and from 2,128 to 1,377.

**Equal decisions.** The old and the new code built 23 versions of two sites: pruned and whole imports, withdrawals, merges, repeats with `WalksLinks`, a new floor and noise.
The digests of all decisions, tallies and sections, the retired releases and the catalogs were equal, also with a cache of 300 KB. So were the digests and retired releases of the two ordinary imports above.
A model tester then ran both programs on a dense site of 20,000 patients, which pages: an import, a pruned one with 40 merges, a withdrawal, and a whole one with 20 more merges.
The four digests, up to 209,589 retired releases and the packets of 2,850 queries were equal. No larger dense site was compared.

## Wrong guesses

- The first run at full size spent 45% of its CPU in the collector. That was the test binary's memory limit of 2 GiB, and not the design.
- Nested calls of `lowerGCPercent` counted as two builds, so a withdrawal kept a GOGC of 25, and had 3,188 MiB halfway.
- A task of over 10 minutes was handed to a worker while the command went on, which would double the memory. The timeout now grows with the evidence.

## What stands in the way

- **Memory.** The site and the build each hold the served version: 1.15 GB, and 0.85 without tallies. A table of only the exceptions that differ from the previous version's would save about 0.4 GB with the whole history.
  Finding a release through its patient set would remove an index of 0.3 GB. Neither was built. No run had a real memory limit, under which the 5 GB of temporary pages would come from the disk.
- **CPU.** A later ordinary import still takes 77 CPU-seconds, for a target of 60. No function has over 7%: gathering rows has 6.8%, the sequential decisions 21%, and sections 19%.
  It needs fewer enumerations of all profiles, of which an import with its catalog has four.
