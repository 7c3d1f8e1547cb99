# The budget's forecast

## Problem

The forecast divided the remaining points by the mean of the last 30 days. A simulated site of 2,000 patients spends 32% of its limit on the first day, 61% in a month and 96% in a year,
so it warned of exhaustion on its first day. The warning also reaches the operator's status as a low budget.

## Data

A simulator ran the released guard and ledger through 36 months of monthly imports, without a limit, and recorded the spending of each day. The six sites had 2,000 to 20,000 patients, an ordinary or a dense panel,
and 2,500 to 25,000 daily questions from the generator or from similar patients. Each ran with and without withholding small packets of common profiles, which gives 12 curves.
The first 14 months of five are in `internal/site/control/testdata`. The traffic has no weekly cycle, and no real hospital's spending was available.

## Options

A cell is the forecast divided by the real cost: 5th percentile, median and 95th percentile over all curves and days.
For the last column each curve got nine limits, of which 68 pairs last over 120 days. A warning is false if the budget then lasts over 90 more days.

| model | first month: next 30 days | next year | days 31 to 90: next 30 days | days 91 to 700: next 30 days | next year | false warnings |
|---|---|---|---|---|---|---|
| mean of 30 days, from day 1 | 3.5, 9.1, 21 | 7.3, 21, 75 | 1.0, 1.4, 3.6 | 0.64, 1.05, 1.56 | 0.70, 1.06, 1.60 | 55 |
| mean of the later half, at most 30 days, from day 14 | 0.91, 1.85, 2.8 | 1.5, 3.7, 8.9 | 1.0, 1.4, 2.3 | the same | the same | 2 |
| a logarithm plus a line, from day 14 | 0.44, 0.92, 1.46 | 0.21, 0.80, 2.6 | 0.74, 1.09, 1.45 | 0.60, 1.00, 1.54 | 0.53, 0.96, 1.38 | 0 |
| **a power of the age, from day 14** | 0.42, 0.90, 1.34 | 0.20, 0.55, 1.22 | 0.72, 1.04, 1.42 | 0.60, 0.99, 1.53 | 0.49, 0.90, 1.35 | 0 |

All four warned at least 14 days ahead in each of the 33 pairs that ran out. The last two fit the recent rate and the rate at half the age. They are about equally good, and the power has a closed inverse.
It underestimates the next year in the first month, because it has seen no import yet. The models were chosen on ten of these curves, so the figures are not held out.

Wrong guess: saturation would matter throughout. After three months the imports dominate, spending is nearly linear, and the plain mean is as good.
On the first ten curves a start on day 4 also gave no false warning. We start on day 14, so that the recent window holds a whole week of real traffic.
