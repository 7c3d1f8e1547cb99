# The decision of method 6

Real figures derive from MSK-CHORD (CC BY-NC-ND; Jee et al., Nature 2024), one hospital hashed into 20 sites. The questions and their grades are model-labelled.
They were written before any outcome was read, and the choices below looked only at their first half. Simulations were tuned on the seed 1, and reported on 601 to 603.

## Problem

Method 5 gave most later-line patients nothing to act on, showed adjusted rates that could be far from what happened, and needed up to nine queries.
[The design](version-6-design.md) fixes the strata. This entry is about the function from their packets to one verdict.

The starting point was a stratified Poisson model with these guards: a wide prior for targeted therapies, a first test of the findings alone, 20 courses with the findings for any other leader,
and no uncommon leader. Without the guards, its prototype suggested the line's best therapy in half of the trials in which the finding made it the worst.

## The estimator

| | additive (chosen) | iterative site factors (commit 04eadd38) |
|---|---|---|
| claims among unequal therapies | 53.2% | 55.5% |
| the same with 500 courses | 2.4% | 3.3% |
| false claims under Simpson's paradox | 3.8% | 4.7% |
| suggestions for 100 real patients, binary packets | 43 | 44 |
| one decision, 400 sites and 40 rows, before tuning either | 1.5 ms | 5.6 ms, which includes the additive sums |

The additive one also has integer totals that depend on no other site, so they can be cached. The model's matrix has a diagonal block for the therapies, so only that of the strata is factorized.

A cell's precision is its events divided by the fourth root of its ratio. With the events alone, a row without any has almost no precision, however many courses it has:
by hand, 17 of 17 against 8 of 17 then has a z of about 1.96, where the likelihood ratio has 4. The gain of this change by itself was not simulated.

| `BenchmarkDecide`, one core | first | after spelling out the intervals, truncating instead of rounding, and counting less for the own stratum |
|---|---|---|
| 20 sites, 40 rows | 0.22 ms | 0.12 ms |
| 400 sites, 12 rows | 0.72 ms | 0.35 ms |
| 400 sites, 40 rows | 1.46 ms | 0.69 ms |
| the same, with nearly every row at every site | 3.3 ms | 1.2 ms |

These are single runs on a busy machine. Most of the rest is the pass over the packets, which only a cache of the totals can remove.

## Uncommon members

If every row with 20 courses joins a set unless the leader beats it, imprecise rows join, such as a later-line regimen beside a first-line standard. The rule now also limits the row's own log hazard ratio against the usual alternatives.

| limit | wrong sets: unequal; crossing hazards | members |
|---|---|---|
| none | 3.1%; 3.9% | 2.9 |
| **0** | 3.2%; 4.0% | 2.7 |
| −0.1 | 3.6%; 4.6% | 2.5 |
| −0.2 | 4.5%; 5.5% | 2.3 |

## The order of the options

We expected the rates to be the risk to privacy. It was the order. Cells are the outcomes that the observer isolates across one outage, with all dimensions, at 20 sites.

| variant | whole answer | rates alone | outcomes |
|---|---|---|---|
| method 5 | 6.2% | 0.4% | 240 |
| options by posterior mean; offset 1.25 | 16.7% | 4.2% | 240 |
| the same; offset 2.5 under 20 courses | 14.2% | 1.2% | 240 |
| by usage under 100 courses; the findings reorder at z = 1.28 | 7.1% | 1.2% | 240 |
| the same at 1.645 | 5.2% | 0.8% | 600 |
| **the same at 1.96** | 3.3% | 0.8% | 600 |
| the findings never reorder | 3.0% | 0.8% | 600 |
| at 1.96, with an offset of 2 under 20 courses | 4.0% | 1.3% | 600 |

Method 5 had 6.0% and 0.5% on the 600. The offset from 20 courses stays at 1.25; a lower one was not tried, since the rates alone are already level with method 5's.
The order by usage also stopped putting a maintenance regimen first on the real records.

Two more rules close ways to remove an offset. The column of the line uses the borrowed packets' own counts and ids, so every finding shows it with the same offset.
And a life table uses the other half of its release id, which it shares with the packet for `alive_12m`.

The first interval widened Wilson's in quadrature. It covered 91.5% for 53 courses at 20%, because a rate shown as 0 has a tiny margin. The added variance is now inside the score equation.

## Open lines and stages

The design suggested nothing without a stage, and only targeted therapies without a line. Two thirds of the benchmark's profiles have no stage.
Such a profile now uses only the packets' comparisons within strata, and a leader needs a reach.

| estimate of the reach over stages | suggestions, of 1,994 benchmark profiles without a stage |
|---|---|
| `Σ(n²/N) / Σ(n − overlap)` of the own packets | 526 |
| the same with the borrowed packets | 598 |
| **relative to the overlap of each packet's rarest therapies** | 919 |

The synthetic sites choose no therapy by stage, so the true reach is 1. The first two gave 0.5 to 0.7, because small strata lower every overlap.
With different therapies in two stages, the third still gives no claim. A life table has no such comparisons, so a profile without a stage asks for none, and has no curves.

## Receptors and required therapies

With `ER:positive` and a rare second finding, endocrine rows were "targeted", borrowed nothing, and gave "ER:positive calls for exemestane, which too few received".
A therapy whose target the borrowed stratum matches too now borrows, under the guards of any other row. Together with two changes of the members and options, that took the usable board answers from 37 to 39 of 49.

Where a required therapy had too few courses, the options were the chemotherapy of patients without the finding. Keeping only what patients with it received
took the misleading answers from 2 to 0 of 49, and cost one usable answer and one patient's options.

## Missing sites

Method 5 repeats its decision on hypothetical packets. Here each test takes a shift, and the answer is the case without one, so a new limit cannot be forgotten by the flag.
The first version let 8 of 61,000 simulated answers change silently, all with noise or an open stage. A missing site's noise can lower a count, and the reach moves with the counts.
With both allowed for, 2 of 245,000 do, with an open line.

In a first run of the benchmark's traffic 0.41% waited: 0.31 for a coverage, which no rule may skip, and 0.08 for a likely change. So the constant of the wait was not tuned further.

## A wrong generator

The rare variant was first found in 43% of the trials. The generator dropped censored patients after drawing the sizes, so some of the "3 sites of 3 or 4" had 2 and abstained.
With sizes that are those of the packets, it is 51 to 53%. A variant whose third site falls below the floor still gets no suggestion.

## Result on the real records

Through a local cluster, by regimen. Sums are the first half of the questions plus the other, which was scored once, after the last change of the decision.

| | method 5 (387e735d) | method 6 | target |
|---|---|---|---|
| of 200 later-line patients: a suggestion | 43 + 40 | 51 + 46 | no fewer |
| a suggestion or options | 43 + 40 | 96 + 94 | 180 |
| their budget points | 15,832 | 3,524 | ≤ 4,500 |
| of 28 standards of care: right | 5 + 5 | 7 + 8 | 45% |
| wrong | 0 | 0 | 0 |
| listed | 6 + 5 | 12 + 13, **missed** | 95% |
| of 98 board questions: usable | 10 + 6 | 42 + 40 | 45 |
| misleading | 3 + 3 | 0 | ≤ 3 |

The plan of the strata and the clinical rules changed too, and have their share in these gains. Life tables, together with one such change, took the first half from 42 to 51 suggestions.
The two unlisted standards of the first half are for findings of which fewer than 3 sites released anything; the headline names the drug.
With the outcomes permuted within each site, cancer type, stage and line, 7 of 1,956 answers were suggestions.

## Not done

- No warning of equal packets or of disagreeing sites, which queries have.
- The privacy study has no life tables, so it does not measure the curves, or `other_endpoints`.
- Queries stay on method 5. As consultations by regimen, 42% of the benchmark's profiles get a suggestion, and a change of queries would need 55%.
