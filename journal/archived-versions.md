# The size of a site's evidence directory

## Problem

A site keeps every evidence version for the audit export, and each held the guard's whole history.
At 20,000 patients the history grows by 4 MB a month, because every broad packet changes with every import. The directory therefore grew with the square of the imports.

A first version of 200,000 patients has 177 MB: rows 73, precomputed tallies 36, the guard's decisions 34, sections 22 and the imported courses 12.

## Options

At 20,000 patients, with 25,000 questions a day and no budget:

| MB | first import | month 8 | month 60 | all 60 imports |
|---|---|---|---|---|
| a version with its history | 19 | 48 | about 250, extrapolated | about 8,000, extrapolated |
| without history and tallies | 16 | 18 | not measured | |
| that, compressed | 10 | | 17 | about 800, and the newest version in full |

Months 1 to 8 are a run of monthly imports. The compressed sizes are from imports at months 0, 20, 40 and 60.
The preceding release's 60 versions took 1.8 GB, with a quarter of the profiles. One crash raised month 8 to 54 MB, and to 20 without history and tallies.

| option | finding |
|---|---|
| The history in one file of its own | Not built. An import or rebuild that is never published must leave the history of its parent, so it needs a file per version anyway |
| Store each sent packet's patients, and delete the version | Not built. Broad packets have thousands of patients, and the attestation needs the counts too |
| Keep only the decisions on logged profiles | Not built. It would save about a third more, and make the archive depend on a log that can have gaps |
| **Rewrite a superseded version without history and tallies, compressed** | Chosen. `Open` reads it like any other, so the export, the attestation and backups are unchanged |

A version is superseded once a later import is published. Before that, a refused import restarts from it, or a restored site repeats its rebuilds.
The imported courses stay, because they are small and the history checker reads them.

A site that had rebuilt its version kept the history in memory while it served, and decoded it again for each catalog. It now does neither.

## Sixty real imports

The table above extrapolates. A running site of 20,000 patients then took 60 real monthly imports, with 2,000 queries before each.

| import | 2 | 12 | 24 | 36 | 48 | 60 |
|---|---|---|---|---|---|---|
| evidence directory, MB | 31 | 151 | 312 | 488 | 678 | 883 |
| its newest version, MB | 20 | 23 | 28 | 32 | 36 | 40 |
| the import's CPU-seconds, on busy cores | 7.7 | 9.0 | 9.8 | 10.4 | 12.1 | 12.7 |

An import adds 0.54 to 0.57 KB for each patient, in the first year and in the last. The step grows from 11 to 17 MB only because the cohort grows by 58%.
The audit log took 9 MB and the ledger 4 MB, and the audit export ran, with 145,683 lines.

## The cost of an import

The guess was that a later import costs 40% more than the first because it enumerates the previous version again. A profile at 100,000 patients shows several causes:

| step of a later import | CPU s, of about 35 |
|---|---|
| enumerating the previous version for its sent packets | 3.3 |
| the plausibility checks of the refresh | 2.2 |
| keeping the previous exclusions | 1.2 to 1.6 |
| opening the previous version, and reading its courses | 1.4 |
| keeping the previous decisions | 1.1 |

At 200,000 patients, with one run on four idle cores, the first import took 58 CPU-seconds and the next 73. The target of 60 stays missed.

Recomputing the sent packets from the ledger's profiles would save the first line. It was not built: after a gap in the audit log the enumeration is still needed,
so the guard would have two ways to load its history, for a tenth of the time. It would not shorten a first import, which decides how long a new cluster takes.

An import that forgets unsent packets is valid only if the site sends no new one during the build. A site of 200,000 patients sends about 1.5 a minute, so by day
many imports will run the guard twice. We did not measure how many. Adding those few packets to the history and deciding again on their neighbours was not built.

Two smaller changes gave equal decisions, and were dropped. A hash table of the previous exclusions saved 0.4 s, and prefetching the keys of the overflow index 0.1 s.
No function has over 8% of an import. Its time and the memory of a loaded version follow the number of profiles, which regimens, `after` and `ecog` multiplied by about four.
