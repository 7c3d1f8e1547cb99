# The guard compares persons

**Problem.** The guard keeps two packets at least 3 patients apart, by patient index. A merge makes two indexes one person, and a retired release is only a sketch of sums, which cannot be renumbered.
The earlier guard compared a new set under a few guesses of its patients' earlier indexes. [Four ordinary histories](bugs/bug-merges-defeat-guard.md) defeated that.

## Options

Only the last was built. The figures of the others are estimates.

| option | why not |
|---|---|
| Try every combination of earlier ids, and abstain above a bound. | A packet with m merged pairs has 3^m. It also misses a retired release with two further persons of two ids each, who are not in the new set at all. |
| Omit every linked patient. | It has the same gap. |
| Store the patients of each retired release. | The sent releases are the large ones: about 500 indexes in place of 130 bytes at 20,000 patients. Existing files lack the lists. |
| **Recompute the retired releases from the versions that made them.** | Chosen. A site keeps those versions anyway, the result is exact, and it covers existing files. |

## Design

A person is a connected component of all links, including undone merges, and has its lowest index. No true partition is coarser, so a distance of 3 by person holds for every reading of the declarations.
Equal persons under other ids count as a conflict, because the true distance could be 1.

A release with another index gets a second sketch, in a second history. New sets and reused releases are compared there too. If a merge brings two releases near each other, neither is reused.

Choosing the lowest index matters: only releases with the later id change, so an import reads only the versions since that id appeared. If one of them is lost, the import stops as for a lost history. A withdrawal goes on without it.

A wrong guess: comparing a sketch by person with another release's sketch by index looked merely cautious. It makes two endpoints of the same patients conflict, so each comparison stays within one numbering.

## Measurements

20,000 synthetic patients, nine monthly builds with the whole history, one run each on a busy machine. With merges, months 2 to 7 each join up to 20 ids of the month before with old ones, and month 8 joins pairs of the first month.

| | before | after |
|---|---|---|
| no merges: CPU-seconds of months 7 and 8 | 11.3, 11.7 | 11.8, 13.0 |
| no merges: the guard's decisions | | the same digest in every month |
| recent ids merged: CPU-seconds of month 7 | 12.8 | 17.3 |
| the oldest ids merged: CPU-seconds of month 8 | 14.7 | 38.8 |
| with merges, month 8: patients in all packets | 25,383,974 | 25,394,021 |
| the same in packets under 10 patients | 3,371,813 | 3,375,180 |
| the same: evidence file, MB | 102.9 | 113.1 |

A merge of two old ids thus costs about 3 CPU-seconds for each earlier version at this size. The first build of a site with links from an earlier release pays that once.
