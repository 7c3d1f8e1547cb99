# Refresh plausibility

**Problem.** A refresh without biomarkers, with inverted outcomes, or with every row twice was published. It changed a `clear`
leader, or released two patients as four. Importing an old file made its evidence look new.

## Changed records

The first three options were rejected by reasoning.

| option | verdict |
|---|---|
| limit the share of corrected patients | misses one gene or therapy, and counts maturing follow-up |
| compare the site's totals | misses a shuffled column and an inversion near 50%; holds a new patient mix |
| compare every released profile | costs a second enumeration, and the guard adds noise |
| **count the values that retained patients lose, per value and per column** | chosen |

The tolerances in [refresh.md](../docs/refresh.md) are judgment: no series of real refreshes was available.

## Copied patients

Equal records prove nothing, since an export of 80 patients can have four distinct ones. Three tests are used: related ids
with equal records; unique records that are repeated more often than the Good-Turing estimate; and counts that all grow by one whole factor.

The third test first used chi-square alone. Some large factor is near any growth, and a site of 5 patients that added 6
was held. It now needs a factor of at most 3, deviations in one direction, and an exact multiple below 20 patients.

## Old data

The head keeps a hash and time of each import's records. The hash first covered a course's drugs. Evidence of format 2 has none,
so after an upgrade the unchanged export looked new at 106 of 106 sites. A stated therapy now stands for the drugs, and none does.

## Results

| data | refresh | held |
|---|---|---|
| 400 synthetic sites of up to 10,000 patients | next month, next year, merger with another site | 0 of 1,200 |
| 157 TCGA sites | 5% more patients, twice the patients, 30 more days of follow-up | 0 of 471 |
| TCGA | every patient twice, under unrelated ids | 123 of 123 |
| TCGA | no biomarkers | 105 of 108 |
| TCGA | inverted responses | 84 of 85 |

Damage is counted where it changes at least 3 patients. The missed biomarker losses are at sites of 3, 3 and 8 patients, and the missed inversion at one of 65.
The synthetic row is `go test ./internal/site/refresh -run PopulationRefreshes -sites 400 -max-cases 10000`.
At 200,000 patients the checks take 5.0 s and allocate 520 MB in one run on a busy machine; resolving therapies per course, not per regimen, took 9.1 s.
