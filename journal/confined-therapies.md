# Therapies that only some of the patients could receive

## Problem

Method 4 assumed one odds ratio per therapy across stages and lines. A therapy given only in a stratum with a tenth of the patients could thus have a `clear` lead for all.
And with a broader profile than the patient's cancer type, a therapy could lead alone without one course in that type.

## Stages and lines

Packets have no counts by stage or line, and adding them would need a format and a privacy study. But a therapy's courses less its overlap are the sum of courses²/size over the strata.
That is courses²/N under even prescribing, and 1/f times as much if only a share f of the patients can receive the therapy. The ratio is its *reach*.

Chance adds to the sum in proportion to the number of strata, which a packet does not state, and each course of unknown stage is a stratum. So each block estimates that number from its other therapies.
With one other therapy it cannot, and assumes 4. Many courses of unknown stage then look like a confinement, which errs toward a wider interval.

The reach does not tell "never given" from "seldom given". So the further deviation starts only below a reach of a third, and the loss of `clear` below a half.
The first constants met every target, and were not tuned. The highest interval coverage is 97.3%, against a limit of 98% (seed 41207, 1,000 trials).

That did not keep a large lead from being suggested for all. [A later change](stratum-bound-leaders.md) does.

## The patient's own cancer type

Percent, seed 41207, in the two regimes "confined, own type": 30 sites; all recorded. The first row has 4,000 trials, the others 1,000.

| a therapy without a course in the own type | escalations | wrong sets | wrong first therapy |
|---|---|---|---|
| competes like any other | 10.3; 0.6 | 1.6; 4.2 | 14.8; 22.8 |
| is unranked | 12.2; 0.0 | 17.6; 22.3 | 18.4; 27.2 |
| **never comes first, but can join a set** | 11.9; 0.9 | 0.9; 3.7 | 18.9; 26.5 |

I expected unranking to be the safe choice. But the generator withholds therapies at random, so the untried one is often the best, and the answer then states 95% for a worse one.
The last row was kept for the subtypes of one cancer. Across tissues the therapy is unranked all the same: there, what nobody gave is rarely untried by chance.
That is a judgment, which no regime tests. A therapy for the patient's finding is exempt from both, or no tumor-agnostic answer would exist.
