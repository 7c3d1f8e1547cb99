# Offsets in the leading set and the status

## Problem

At 60 sites, the observer of the privacy study who asks in all dimensions isolated 20.7% of outcomes across one outage and 62% over a year, against targets of 7% and 25%.
The rates alone gave 27% over a year. [Three earlier designs](offset-by-evidence.md#the-selection) had failed.

Privacy figures are percent of 150 outcomes of `response`, at 60 sites of up to 2,500 cases with seed 3 and all dimensions. Their standard error is up to 4 points, but all rows share their outcomes and outages.
The rejected designs are in commit 43b28a07, where environment variables select them.

## Which output carries the information

| the observer reads | one outage | a year |
|---|---|---|
| the rates | 3.3 | 28.7 |
| the whole answer | 22.7 | 60.0 |
| everything but the rates | 20.7 | 50.0 |
| the status | 2.0 | 5.3 |
| the status and the first therapy | 6.0 | 32.0 |
| the status and the members of the set | 17.3 | 46.7 |
| the status and the probability | 6.7 | 20.0 |
| the selection, where the row has 5 to 20, 20 to 80, or more effective courses | 11.3; 8.0; 2.0 | 18.0; 31.3; 18.7 |

No single answer decides. A verdict is mostly a sum over dozens of profiles, each with a log likelihood ratio under 1. Intervals follow from the shown rate and a rounded count, and were not read.
This table suggested that the status could stay exact. **It misled, because the observer had two faults.**

## Two faults of the observer

**It interpolated logarithms.** The likelihood of a shift was read from a grid of 128 levels. Interpolating a concave logarithm loses probability at every shift but 0, which is the true one.
The loss is a few percent for each row with 64 answers, and an observer reads hundreds of rows. Finer grids converge on the result of interpolating probabilities:

| over a year | rates | whole answer |
|---|---|---|
| logarithms, 128 levels, as before | 28.7 | 59.3 |
| logarithms, 1,024 levels | 14.7 | 42.0 |
| probabilities, 1,024 levels | 12.0 | 40.7 |
| **probabilities, 128 levels** | 12.7 | 40.7 |

One outage changes by at most 0.6 points. The sign had been there: the verdicts were always right, where a ratio of 10 promises 91%. A test now requires that answers with the target alone favor no shift.
The yearly figures of the earlier entries have this fault, including those by which the offset was sized.

**It missed thresholds.** It took a selection for unbounded if the far end of its range had the same one. But an escalation often lies between two suggestions. It now searches outward, which changed no figure of the whole answer.
An observer that tabulates the status over all levels, and combines it with the rates in one likelihood, isolates **12.7%** across one outage from those two alone. From the rates alone it gets 2.7%.

## The frontier

The **outage offset** gives each missing site a variate of its own in every rate, keyed by the lowest release id. It is the same in all outages of that site, so a year cannot average it away. Its size is relative to the ordinary offset.
An **offset set** is chosen from rates with offsets, whose variance its probability allows for. It is shown only if it holds the exact leader.

| design | one outage (≤ 7) | a year (≤ 25) | a year, rates alone | cost |
|---|---|---|---|---|
| **exact selection** | 22.7 | 40.7 | 12.7 | |
| outage offset of 0.6 in the rates | 21.3 | 38.0 | 10.0 | 17% more noise in nearly every answer of a large network |
| outage offset of 1 | 18.0 | 37.3 | 4.7 | 41% more |
| the same, and an offset set while a site is missing | 21.3 | 35.3 | 4.7 | not measured |
| offset set in every answer, from the rates as shown; exact status | 13.3 | not run | | 0.128% of answers differ without the flag, up from 0. At 30 sites and 500 cases, the first therapy is wrong in 36% instead of 18%, and one is suggested alone in 10% instead of 24% |
| no set at all: the limit of any exact status | 12.7 | not run | | |
| the status too from the rates as shown | about that of the rates; not run | | | 0.71% differ without the flag, and 2.4% of queries wait, up from 0.47%. Three tiny sites find a strong therapy in 32.5% instead of 52% |

The fifth and sixth rows are by the tabulating observer. The costs are from seed 2, with 300 trials, and 10,000 queries at 400 sites of up to 20,000 cases.
The costs of the fifth and last rows were measured with offsets in log odds and in rates, respectively; in log odds, the fifth isolates 18.0%. The last prototype also understated the variance of low rates, so its wrong sets are not listed.

- An offset only in answers with a missing site gains nothing. The complete answer's set locates the rate to a fraction of an outcome, and the exact status of the other answer does the rest.
- Noise does not remove information as fast as I expected. It replaces a few certain verdicts by many weak ones, and the observer has over a hundred profiles to add up.
- One variate for all profiles of a site would give no further looks. It was rejected on paper: a profile in which the site has no course of the therapy shows that variate.

**The targets cannot be met together.** An exact status alone exceeds the target for one outage. An offset status loses the power of three tiny sites, and makes answers with and without a site disagree,
which the target for the flag forbids. Every point between them misses the privacy targets and pays in wrong leaders or noisier rates, so the selection stays exact and the offset unchanged.

## Not tried

The attack needs about a hundred nested profiles during one outage, and an answer without the site. A lower daily limit for profiles with little evidence would attack the first.
Answering from an offline site's last packet would remove the second for repeated profiles, but a site could then no longer stop its use by going offline.
The observer reads neither `missing_could_change_top` nor `decisive_site_missing`, which are exact too.

## A later check of the interpolation

A separate script compared both interpolations with a likelihood that is evaluated directly at each shifted level. It used 100 invented rows, each of 64 rates with the target and 7 without, rounded to 0.1.

| offset's deviation; shift | mean log likelihood ratio | error of logarithms | error of probabilities |
|---|---|---|---|
| 0.06; 0.003 | −0.016 | −0.051 | +0.0002 |
| 0.06; 0.01 | −0.083 | −0.024 | +0.0002 |
| 0.12; 0.03 | −0.200 | −0.036 | +0.0007 |

The error of logarithms always favors the shift 0, which is the truth only because the study centers its grid there. No real observer has that information, so the change was a correction.

## The final method

The study was repeated with seed 11, after [small rows](small-rows.md) had lost their tentative suggestions. Cells are percent for the whole answer in the worst endpoint, seed 3 before that change → seed 11 after it.
Seed and method changed together, so the table does not show what the change gained.

| | 400 sites, by class | 60 sites, by class | 60 sites, all dimensions |
|---|---|---|---|
| an import (≤ 7) | 2.7 → 2.7 | 4.7 → 3.3 | 6.0 → 8.0 |
| one outage (≤ 7) | 2.7 → 4.7 | 13.3 → 7.3 | 22.0 → 17.3 |
| a year (≤ 25) | 12.7 → 20.0 | 24.7 → 22.7 | 40.7 → 41.3 |

**A lower limit of profiles** is the first design that meets the target for one outage without changing an answer. The observer kept only each target's smallest packets, with all dimensions and `response`:

| profiles | 150 | 50 | 20 | 10 | 5 |
|---|---|---|---|---|---|
| isolated across one outage, % | 17.3 | 8.0 | 4.7 | 2.7 | 2.0 |

It was not built. A consultation asks several profiles, so 20 a day would refuse an ordinary board, and a limit on small rows alone refuses the rare cases for which the network exists.
An observer who picks its profiles better than by size, or has several accounts, would also get more. A limit that holds only while a site is missing, and only for small answers, [failed too](profile-limit-for-missing-sites.md).
