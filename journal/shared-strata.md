# Comparisons only through shared strata

## Problem

A packet has each therapy's excess and overlap, summed over its strata. Method 4 read them as one virtual stratum in which every therapy meets every other.
Where lines have their own therapies, a lead within one line then became a lead over the other line, [with no variance for that error](bugs/bug-case-mix-suggests-dominated-therapy.md).
Its one prior of 0.3 for every shift also [hid large leads](bugs/bug-sparse-strata-hide-a-large-lead.md) where strata are too small to compare.
[The specification](../tools/answer_verifier/method-5-posterior.md) has the final form. Figures are percent of the queries, on the default generator. The constants were chosen with seed 1.

## Two designs

Both compare the therapies first within whole blocks, which is exact, and then measure only what the strata change.

- **Patterns** need no new packet. The mean stratum rate of a therapy's courses is its successes less its excess, over its courses. Therapies of the same strata have the same one at every site.
  Four patterns weaken a pair's weight more and more with the squared difference of those rates, and rescale the weights to the overlaps. The shifts are averaged over them and the virtual stratum.
- **Pair overlaps** send the exact weight of each pair. Commit 1bcdc44a has that prototype, behind `ONCOPOOL_PAIR_OVERLAPS=1`. It has the model and the measurements, but no wire format.

Cells are escalations / one therapy / wrong sets / interval coverage, from 400 trials of seed 2. Method 4's are from 200 of seed 1.

| regime | method 4 | patterns | pair overlaps |
|---|---|---|---|
| two lines, 60 and 55% against 40 and 10% | 0 / 31 / 24.0 / 65 | 0 / 17 / 0.2 / 98.6 | 0 / 53 / 0.5 / 96.1 |
| two lines, 2% crossover | 6 / 66 / 7.0 / 73 | 23 / 34 / 0.0 / 97.8 | 3 / 73 / 0.2 / 96.6 |
| two lines of unequal prognosis | 6 / 67 / 4.5 / 83 | 16 / 46 / 0.0 / 96.4 | 4 / 61 / 0.8 / 95.8 |
| three lines | 2 / 45 / 5.5 / 85 | 12 / 35 / 0.0 / 94.9 | 2 / 57 / 0.5 / 94.8 |
| three lines, 1,000 cases | 9 / 32 / 4.0 / 94 | 19 / 27 / 1.2 / 95.4 | 10 / 39 / 4.8 / 93.9 |
| three lines, with stage and cancer type | 0 / 48 / 3.5 / 88 | 0 / 54 / 3.0 / 89.9 | 0 / 58 / 0.0 / 98.1 |
| ordinary confounding: 30 sites, 2,000 cases | 2 / 39 / 1.5 / 96 | 2 / 33 / 1.5 / 96.4 | 2 / 33 / 1.2 / 96.7 |

Pair overlaps determine the courses of a stratum up to a rotation, and with the excesses its successes. So each stratum would have to pass the guard and the budget like a packet.
`TestCostOfPairOverlaps` in that commit takes the packet of the profile with that stage and line for the stratum, over all profiles of a cancer type with at most one gene.
It charges a stratum once for each profile, also where another profile would have paid for it. The guard itself was not extended to strata.

| sites | packets | bytes of a packet; of its pairs | points of the packets; of their strata |
|---|---|---|---|
| 157 of TCGA | 1,191 | 29; 2 | 6,626; 9,663 |
| 6 synthetic ones | 4,359 | 37; 11 | 16,896; 62,287 |

**Patterns were chosen.** Both designs keep the wrong sets under 5%. Pair overlaps save up to 20 points of escalations, but only with disjoint lines, where stating the line does the same.
They would need up to 2.5 to 4.7 times the budget, which dense panels already exhaust. Unpaid sections and older evidence would need the patterns anyway.

## What each step gained

Cells are the interval coverage in the first, second and fourth regime above, from 200 trials. Each line adds to the one before.

| step | coverage |
|---|---|
| method 4 | 65; 73; 85 |
| sites and strata apart, with the virtual stratum and an error term | 68; 75; 86 |
| patterns from the difference of the pooled stratum rates; each therapy is separated only as far as its own overlap shows | 80; 82; 86 |
| the same without that limit, and with more prior weight and error for the patterns | 97; 96; 89 |
| the squared difference at each site, which also separates lines of equal mean rate | 96; 97; 91 |
| therapies with the same strata share their shift in the prior | 97; 96; 93 |
| a bonus for a pattern that explains why large blocks lack overlap, and a fourth pattern | 99; 98; 95 |

The bonus took the mean error of the rates, in the deterministic networks of `TestDisjointLinesRarelyGiveAWrongSet` with 5% crossover, from 2.6 to 1.2 points. Method 4 has 6.4.
The fourth pattern took the wrong sets there, with three lines of unequal prognosis, from 6.3 to 2.7.

**Wrong guesses.** I expected the likelihood to pick the pattern. It hardly can: a small crossover with a large difference and a large one with a small difference give the same excesses.
Limiting the separation of a therapy that seems to be given in all lines did harm, because the dominant therapy of one line looks the same.
Subtracting each therapy's smallest distance, other powers of the distance, and a variance along the shifts each gained under 2 points in the hardest regime, and were dropped.

A secant replaces the fixed slope of method 4's iteration. In 1,500 random networks with rates from 1 to 99%, a rate was over 25 points off in 459 under method 4, and in 14 now.
The first run on a new seed showed that the secant alone corrects too little for sites: under Simpson's paradox, single suggestions fell from 97 to 87%. One step of the iteration, for the sites only, restored them.
That run also had 4.9% of wrong sets under heavy noise, against 0.4%, because rivals whose courses the noise hid counted as rare. The final figures are from another seed.

## Power against false suggestions

The virtual stratum has a prior variance of 0.03 or 0.3, and most weight on the first. That finds large leads, and at first gave too many suggestions from permuted real outcomes.
Escalations are for 45 of 60 against 17 of 42, at random over 3 lines and 20, 25 or 30 sites. TCGA has 40 permutations, and is no longer held out.

| step | escalations | TCGA |
|---|---|---|
| method 4 | 17; 25; 32 | 4.2 |
| the mixture prior | 2.5; 3.5; 6.2 | 7.3 |
| instead, a significance level of 0.05 | 6.8; 12; 17 | 3.9 |
| the mixture, and residuals that refer to all blocks, not only to those with a comparison | 3.0; 4.5; 8.2 | 6.9 |
| also one significance test for both selections, and a variance of up to 1.5 for an unusual therapy without comparisons | 2.7; 3.7; 6.7 | 4.3 |
| that variance only where the therapy lags (kept) | the same | 4.6 |
| with the step for the sites, described above | 3.0; 4.3; 7.5 | 4.5 |

With the variance on both sides, a rare therapy with 12 of 12 no longer beat a common one of 37%.

## Cost

A whole decision on the traffic of 400 synthetic sites of up to 6,000 cases, with none missing, took 0.80, 0.75 and 0.73 ms of CPU under method 4, and 0.81, 0.90 and 0.82 under method 5, in alternating runs on a busy machine.
`BenchmarkDecision` has 400 packets with every therapy, on one core of that machine; one run, before the last two small steps, in ms:

| therapies | groups | lines | Summarize, method 4 → 5 | Fit |
|---|---|---|---|---|
| 12 | 1 | 1 | 0.88 → 0.85 | 0.07 → 0.09 |
| 12 | 1 | 3 | 0.78 → 0.73 | 0.07 → 0.15 |
| 12 | 3 | 3 | 4.2 → 4.6 | 0.11 → 0.19 |
| 47 | 1 | 3 | 3.1 → 4.4 | 1.1 → 1.6 |
| 64 | 8 | 1 | 30 → 48 | 5.7 → 7.1 |

Each block now adds three sums for each pair of its therapies instead of one. With ordinary confounding at 400 sites, single suggestions fell from 63 to 57%, and the first therapy is wrong in 8.2% instead of 5.5%.
