# An offset that follows the evidence, and noise in the selection

The yearly figures here are too high, by [a fault of the observer](offset-in-the-selection.md#two-faults-of-the-observer) that was found later.

## Problem

The [offset that followed the number of sites](offset-in-small-networks.md) let the rates alone isolate 27.3% of outcomes over a year at 400 small sites, against a target of 25%.
The whole answer missed its targets at 60 and at 400 sites.

All runs below use the endpoint `response`, and cells are percent of outcomes. With 100 outcomes the standard error is 4 points, but the options of one column share their outcomes and outages.
The prototypes were temporary changes of the study, and were not kept.

## The rates

Over a year. The candidates were applied to the same exact rates, without the rule that keeps the shown ones in order, and without escalations for missing sites.

| sampling deviations; limit in outcomes | 400 sites of up to 20,000 cases, two seeds of 100 outcomes | 400 of up to 2,500, 100 outcomes | 1,500 of up to 2,500, 60 outcomes |
|---|---|---|---|
| 0.5; 5, as before | 26, 32 | 31 | 33 |
| 0.5; 12.5 | not run, 29 | 29 | 30 |
| 1.25; 5 | 21, 21 | 27 | 30 |
| 1; 10 | 16, 21 | 20 | 28 |
| **1.25; 12.5** | 15, 15 | 18 | 23 |
| 1.25; 25 | not run, 13 | 17 | 20 |
| 2; 20 | not run, 6 | 14 | 17 |

The dependence on the number of sites had the wrong sign. More sites have more outages, and each gives a new offset to average: with one offset, 20 sites disclose 2%, 60 sites 6% and 1,500 sites 23%.
The information came about evenly from rows of under 27, under 81 and under 243 courses, so a larger offset for the smallest rows alone would not do.
The chosen offset is the smallest that meets the target in every column, and it is the one that small networks had. It depends on the row's count alone.
By its formula, it widens the intervals of a large network by about 40% up to 400 courses.
In the full study of 400 sites with seed 3, the worst endpoint's year fell from 27.3 to 15.3 by the rates, and from 35.3 to 30.7 by the whole answer.

## The selection

60 sites of up to 2,500 cases, seed 1, with 300 outcomes across one outage and 100 of them over a year. The last two columns are from the ranking study, at 3 sites of 3 or 4 patients with 40,000 trials.

| option | one outage (≤ 7) | a year (≤ 25) | suggestions among equal therapies (≤ 10) | strong therapy found (≥ 50) |
|---|---|---|---|---|
| method 3, rates alone | 13.3 | 26 | 17.6 | 55.8 |
| method 3, with its status and leader | 22.3 | 31 | | |
| method 4, rates alone | 1.7 | 6 | 8.9 | 52.1 |
| **method 4, whole answer** | 9.3 | 26 | | |
| without the probability, which bounds the gain of dithering it | 8.3 | 22 | | |
| also without an order in the set | 7.7 | 21 | | |
| only the status and the first therapy | 6.3 | 19 | | |
| thresholds uncertain by a further sampling deviation, as under a dither that outages do not change | 7.7 | 27 | not run | not run |
| selection from rates with an offset of 0.3 deviations, at most 1.5 outcomes | 7.0 | 22 | 14.0 | 51.3 |
| the same with 0.6 deviations, at most 3 outcomes | 4.7 | 13 | 21.0 | 50.0 |

Seed 3 gives 11.3 and 37.3 for the whole answer, so only the last option has enough margin. In the privacy columns, only the target's therapy had that offset.

- A stable dither cannot work. The observer hardly knows the thresholds anyway. A selection that changes across an outage shows the sign of the shift, wherever the threshold lies.
- An offset that each outage redraws does work, but the selection takes it for evidence. The last option suggests one of 4 equal therapies at 10 sites in 34% of queries, up from 7%.
  A stricter test would cost power that three tiny sites do not have, and the flag would have to cover the redraw.

So the selection stays exact, and the whole answer still misses its targets. An offset only for rows of many courses was not tried.

## Is the observer sound?

Its verdicts were all right in every run of method 4 above, and 98 to 100% against method 3, where a likelihood ratio of 10 promises 91%. In the full study of 400 sites, 98 to 100% were right over a year, and 9 of 10 across an outage. So it claims no more than its inputs show.
Those inputs exceed a clinician's: it is told how the other sites' outages and its own site's other therapies move each threshold, which takes their packets.
The simpler observer of the noise study, which is told nothing of that, isolated no outcome at 10, 14 or 20 sites. It does not read the selection, so a real clinician lies between the two.

## A fault of the study

At 14 sites, 3.25% of answers seemed to warn falsely of shared patients. All came from planted variants, which the generator gives equal counts at each of their sites. The study now leaves those out.
