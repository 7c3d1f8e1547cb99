# Therapies of a single stratum

## Problem

A therapy that led in the only line in which it was given [was still suggested for all](stratum-bound-leaders.md#the-limit) if that line held half of the patients or more.
The size of an overlap cannot tell that from ordinary confounding, so only a reach below 0.6 bound a therapy.

## The exact value of an overlap

I had taken "no rule on these packets is exact" as given. It holds for the expected overlap, but not for that of one block.
With one stratum of N courses and R successes, the overlap is c·(N−c)/N and the excess r − c·R/N, each rounded to 1/16. So integers N and R must solve both.
A sum over several strata has such a solution with a probability of about (N/c)³/256: 3% for a therapy with half of the courses, and 84% for one with a sixth.
Each block adds a log likelihood ratio against a split of 9 to 1. A block without a solution proves that the therapy has a course outside its main stratum.

The packets are unchanged. Whoever holds one could always solve it so. The leading set now depends on that, and on an outcome only through a chance solution.

## Options

Cells are wrong sets for the patient's own line, in percent of 300 queries of seed 1: 30 sites, 6,000 cases and 4 therapies unless stated.

| rule | two equal lines | a line with 70% | with 80%: 12 sites | 70%, one rival: 6 sites | equal lines, 12 therapies | 70%, 2% unknown lines |
|---|---|---|---|---|---|---|
| before | 8.3 | 31.7 | 17.3 | 25.3 | 34.7 | 32.3 |
| bound below 0.9 if the ratio exceeds 100 | 7.7 | 9.3 | 10.0 | 5.3 | 34.7 | 20.3 |
| the same, from 10 and with a sharper alternative | 6.0 | 5.0 | 5.7 | 3.3 | 32.7 | 23.3 |
| the first, and a reach with only the sampling error of unknown stages unless several strata are shown | 4.3 | 9.3 | 10.0 | 5.3 | 21.3 | 20.0 |
| only that reach, bound below 0.9 | 0.3 | 0.0 | 2.7 | 5.3 | 6.0 | 4.3 |
| **the same, without unknown stages if the ratio exceeds 100, and from 20 courses** | 0.3 | 0.3 | 2.7 | 2.0 | 7.3 | 4.3 |

**Wrong guess.** I first asked the blocks to prove a single stratum. That has no power for a therapy with a small share, which is also the one that the earlier reach misses.
The reverse works: a therapy of several strata nearly always has three blocks without a solution, and only then gets the lenient limit of 0.6.
Without the minimum of 20 courses, 3 sites of 3 or 4 patients found a lead of 55 points in 41 to 43% instead of 45%.

## Cost

Cells are escalations / one therapy, on the same queries.

| regime | before | after |
|---|---|---|
| confounding by line: 400 sites | 0.0 / 65.0 | 0.0 / 65.0 |
| all recorded confounders: 30 sites, 500 cases | 26.3 / 11.0 | 26.7 / 10.7 |
| 75% against 40% across three lines: 20 sites, 102 cases | 26.7 / 73.3 | 26.7 / 73.3 |
| two disjoint lines of unequal prognosis, 5% crossover | 19.3 / 33.7 | 28.7 / 15.7 |
| three disjoint lines, 3% crossover | 27.3 / 6.0 | 35.3 / 3.7 |

With nearly disjoint lines, the lost single suggestions were of a therapy that the other line hardly ever gets.
On local clusters of 6 and 20 sites, 176 profiles without a line had a leader in every line, at 4 to 15% of the first line's courses. One of 167 single suggestions became an escalation, and no other answer changed its kind.
TCGA gets as many suggestions as before: 8.6%, and 4.0% when permuted. `TestPeakTrafficRarelyWaits` has 0.92% of waiting queries.
With the new seed 31877 and 1,000 trials, the calibration and confounding studies meet every target: at most 2.7% of the sets are wrong for the patient's own line.

`BenchmarkDecision` has 400 packets. Where each therapy has one of three lines, every block takes the logarithm, and `Summarize` of 12 therapies takes 0.63 ms instead of 0.44, or 2.1 instead of 1.4 with three cancer types.
Its other five cases take at most 3% longer. Those are medians of three alternating runs on one core; one run of the first case took 0.67 ms before the change.

## What remains

A therapy whose only line spans several stages has no solution: 12.7% wrong sets with two equal lines, after 16.0%. Nor has one with many courses of unknown line: 27.7% at a tenth, in a line with 70%.
A leader among 12 therapies stays at 7.3%.
These need a mark from the sites, which changes the stored tallies, the attested digest and the wire format, and needs a privacy study.
