# Life tables in packets

Real figures derive from MSK-CHORD (CC BY-NC-ND; Jee et al., Nature 2024): one hospital split into 20 sites, and 200 later-line patients.

## Problem

Method 6 decides on the time to the next treatment or death, in intervals that end on days 91, 182 and 365.
Its prototype thinned such tables to the sizes of the released packets. No table had passed the guard, the budget or the catalog.

The design assumed that the guard needs no new rule. That was wrong: a table determines the outcome at 6 months, so it can be
subtracted from a packet of `no_next_treatment_6m`, and the guard compared courses only within one endpoint.

## Options

Points are the first releases of the 200 consultations at all sites, with `alive_12m` of the patient's own stratum.

| option | points | import | verdict |
|---|---|---|---|
| no table | 5,179 | | |
| a fourth endpoint, beside the packet of `alive_12m` | 5,256 | the third endpoint adds 21 of 66 CPU-seconds and 48 of 177 MB at 200,000 patients; the new comparisons come on top | Not built. Its points are those of the chosen packets under separate ids |
| a fourth endpoint whose packet also has the counts of `alive_12m` | | the same | Those columns count a subset on which the guard has not ruled. Less the ordinary packet, they can isolate one patient |
| a column of the packet of `no_next_treatment_6m` | | | That packet has courses of under a year, so its intervals would mature separately |
| **a column of the packet of `alive_12m`** | **3,330** | [below](#cost) | No new release, id, charge, token or precomputed tally |

The choice leaves out the courses without an outcome for `alive_12m`: survivors whose follow-up ends before day 182, unless the export declares its deaths complete.

| real courses in an actuarial table | courses | event-free at 6 months | at 12 months |
|---|---|---|---|
| all that are at risk | 42,402 | 45.0% | 25.5% |
| those with an outcome for `alive_12m` | 40,654 | 44.6% | 25.2% |

Among the 75 pairs of a cancer type and a regimen with 100 courses, the difference at 6 months has a standard deviation of 0.65 points, and is at most 2.7.

## The guard

Rule 1 already covers the table's patients. Rule 2 gains four comparisons between releases with the same patients: two tables, and a table against
a packet at 6 months, each by row within a list and by course between lists. They use the existing moments.

| question | choice | why |
|---|---|---|
| A release that is older than the tables | It is compared at each build, and has no table if it fails | Correcting every patient would be simpler, and would charge every packet of `alive_12m` again |
| No table for a profile | The ordinary packet | A site never contributes less than without tables |
| Noise | No table | Six noisy counts would be a second view of each row's size, and a row of a small packet can have one course |
| Before network version 6 | The import stores no event times | The preceding release could not repeat such a rebuild. So no flag of `BuildInput` was added, and a downgrade meets no table |
| `excess` and `overlap` at 6 months | zero | They would need the comparisons by stratum too |

| real sites | requested packets with a table | profiles with a packet: 6 months; 12 months | points |
|---|---|---|---|
| without tables | | 5,611,062; 5,542,190 | 5,179 |
| first import | 99.4% | 0.3% and 0.8% fewer | 3,330 |
| upgraded by an import that keeps every unsent release | 89.5% | unchanged | 3,462 |

**What failed.** At first every changed event time corrected its patient. An export with day offsets has no cutoff, so ordinary follow-up moves censored courses.
That raised a month's corrections from 43 to 98 of 20,000 patients, and after 11 imports the guard kept 79.7% of a small site's matches, below its test's 80%.
A row now keeps its earlier event time for the releases that precede the change: 44 corrections, and 80.0%.
Freezing the row itself would bias the table, because a death renews a row and survival does not.

`TestGuardCoversLifeTables` compares explicit lists of courses over random imports, corrections, merges, withdrawals and replays.
It failed for each of nine removed checks: the four comparisons, the check of old releases and of their replays, the retired moments, the corrections and the catalog's bound.

**Limit.** The rules hold for a release's patients, and not for each cell. A course with an undated treatment is in the release and in no interval.

## Cost

One synthetic site on three cores of a busy host. A build includes writing its file. Cells are the range of three runs, release 387e735d and then with life tables.

| patients | build | CPU-seconds | seconds | peak MB | file MB |
|---|---|---|---|---|---|
| 20,000 | first | 6.0 to 6.4; 7.2 to 7.6 | 3.3 to 4.9; 4.1 to 5.5 | 245 to 252; 270 to 278 | 19.5; 19.6 |
| 20,000 | a month later | 8.2 to 9.7; 11.0 to 11.6 | 3.6 to 5.4; 4.9 to 7.8 | 327 to 342; 357 to 359 | 26.0; 27.8 |
| 200,000 | first | 66 to 69; 84 to 92 | 36 to 40; 50 to 55 | 891 to 987; 845 to 899 | 177; 179 |
| 200,000 | a month later | 107 to 116; 133 to 135 | 49 to 53; 62 to 64 | 1,405 to 1,451; 1,250 to 1,371 | 243; 260 |

The import that adds the tables to the release's file took 138 CPU-seconds at 200,000 patients, in one run.

I expected the column to be nearly free, and its comparisons cost as much as an endpoint. A 12-byte digest in each release settles the pairs with equal courses.
For the others the guard matches the earlier query again: 10 of 85 CPU-seconds, on its sequential path. Storing all 80 bytes of moments would remove that, and double the history's records; it is not built.
Updating the digest by subtraction after an omission gained nothing measurable.

A table is not precomputed. Over 6,022 distinct strata with a stage, a reply that no cache holds takes 4.3 µs instead of 3.3 to 3.6 at 20,000 patients, and 32 to 39 instead of 8 to 10 at 200,000.

## Disclosure

These are all distinct packets of exactly 3 patients, for a profile with a cancer type, stage and line, at the 20 real sites.
The reader knows each patient's row, and learns a course's result if all courses of its row share it.

| courses whose row shows | by class | by regimen |
|---|---|---|
| the outcome at 6 months, in the ordinary packet | 59.6% of 11,611 | 84.8% of 9,394 |
| the same, in the life table | 59.7% of 11,301 | 84.9% of 9,190 |
| the interval of the event, or that there was none | 43.6% | 77.8% |

The prototype had estimated 53% and 78% for the outcome, and 34% and 68% for the interval.

## A separate packet at 91 days

It would show a new therapy after 3 months instead of 12. The real records have no response, so that endpoint's slot stood in for it, through the real guard.
Asked for the same strata, it cost 3,280 further points, which doubles the total to 6,610, above the target of 4,500. The other packets lost nothing.
It would also be a fourth endpoint at import, and need the comparisons above against both other packets. It is not built, and the privacy study was not run on it.
