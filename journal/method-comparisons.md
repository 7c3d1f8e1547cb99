# Method version 2 against the alternatives

These are the full tables behind [the evaluation](../docs/evaluation.md), from its commands: method version 1, three other
estimators and three other closing rules. [method-version-2.md](method-version-2.md) has the decisions.

## Confounding

Each cell is method version 1 → 2, at 400 sites and 20,000 cases unless stated. A leader is wrong if its true rate is over 2 points
below the best. The first three columns are shares of all queries. Under confounding by site, the best therapy goes mostly to
sites with poor outcomes; in the Simpson regimes its rival is only 0.4 log odds worse.

| confounder | right leader | wrong leader | `clear` | right if `clear` | interval coverage |
|---|---|---|---|---|---|
| none | 98.1% → 98.2% | 1.9% → 1.8% | 79.5% → 47.6% | 99.9% → 100.0% | 94.5% → 94.8% |
| line | 82.8% → 97.3% | 17.2% → 2.7% | 3.7% → 48.1% | 100.0% → 100.0% | 34.2% → 93.7% |
| cancer type | 89.0% → 98.0% | 11.0% → 2.0% | 80.9% → 47.0% | 93.9% → 100.0% | 47.3% → 95.0% |
| site | 96.7% → 97.3% | 3.3% → 2.7% | 47.1% → 45.1% | 99.7% → 100.0% | 81.0% → 95.6% |
| all recorded | 75.7% → 93.6% | 24.3% → 6.4% | 0.0% → 42.6% | n/a → 99.9% | 34.8% → 95.1% |
| all, and an unrecorded one | 72.0% → 83.9% | 27.9% → 16.1% | 0.0% → 41.0% | n/a → 98.7% | 31.5% → 68.8% |
| all recorded: 30 sites, 2,000 cases | 66.2% → 78.2% | 33.8% → 21.8% | 0.0% → 9.1% | n/a → 100.0% | 74.3% → 94.3% |
| all recorded: 10 sites, 3,000 cases | 80.7% → 92.5% | 17.5% → 6.5% | 0.1% → 40.9% | 100.0% → 100.0% | 60.7% → 95.6% |
| Simpson by site | 98.6% → 99.7% | 1.4% → 0.3% | 0.1% → 5.4% | 0.0% → 100.0% | 72.2% → 95.7% |
| Simpson: 30 sites, 3,000 cases | 78.3% → 87.2% | 15.5% → 11.8% | 10.2% → 2.5% | 90.7% → 100.0% | 77.5% → 92.6% |
| Simpson: 6 sites, 1,200 cases | 12.9% → 47.4% | 9.6% → 10.6% | 12.6% → 0.0% | 68.7% → n/a | 66.0% → 83.1% |
| Simpson: 150 sites with 1 to 8 cases | 42.4% → 77.9% | 54.3% → 20.2% | 2.6% → 3.3% | 28.2% → 100.0% | 68.8% → 94.5% |
| none: the best therapy has 0.7% of the courses | 88.2% → 94.8% | 11.8% → 5.2% | 65.6% → 41.5% | 99.7% → 100.0% | 94.5% → 95.1% |
| none: 30 sites, 500 cases | 73.5% → 71.9% | 26.5% → 28.1% | 21.3% → 0.1% | 96.9% → 100.0% | 94.8% → 94.1% |
| none: 3 of 12 sites invert outcomes | 100.0% → 94.5% | 0.0% → 0.0% | 99.4% → 0.0% | 100.0% → n/a | 9.8% → 61.2% |
| none: 3 sites of 3 or 4, 75% against 20% | 52.0% → 56.1% | 0.0% → 0.1% | 50.8% → 0.0% | 100.0% → n/a | 97.6% → 89.3% |
| none: the same with two therapies | 46.6% → 50.0% | 0.1% → 0.1% | 44.7% → 0.0% | 99.9% → n/a | 99.1% → 90.2% |

## Calibration

Each cell is the bias in points and the coverage of the 95% interval, without confounding. This method is scored on the figures
shown. Sites differ by 0.3 log odds, or 0.7 where they differ much, and an outlying site by 1.5. The targets omit the last row.

| regime | this method | inverse variance | summed counts | exact hierarchical |
|---|---|---|---|---|
| common: 5,000 cases | +0.1 / 95.0% | +6.1 / 32.9% | 0.0 / 93.3% | +0.2 / 95.2% |
| very common: 100,000 cases | 0.0 / 94.0% | +1.3 / 42.3% | 0.0 / 74.0% | 0.0 / 94.7% |
| 100,000 cases, sites differ much | 0.0 / 97.0% | +1.0 / 64.2% | 0.0 / 45.5% | +0.2 / 93.3% |
| one site holds 60% | +0.1 / 94.3% | +3.8 / 49.3% | 0.0 / 75.5% | +0.3 / 94.8% |
| outlying site holds 10%, always high | +0.5 / 96.1% | +8.1 / 21.7% | +3.1 / 67.5% | +1.4 / 93.0% |
| outlying site holds 10%, always low | -0.2 / 95.6% | +4.9 / 37.9% | -2.0 / 80.7% | -0.7 / 94.7% |
| 30 sites, 2,000 cases | +0.2 / 94.7% | +3.2 / 76.0% | 0.0 / 90.6% | +0.4 / 95.7% |
| sparse: 150 sites with 1 to 4 cases | +0.7 / 93.3% | +8.8 / 69.2% | -0.1 / 94.8% | +2.1 / 95.2% |
| tied leaders | 0.0 / 94.9% | +5.7 / 31.3% | 0.0 / 93.6% | +0.1 / 95.5% |
| no effective therapy | 0.0 / 94.2% | +12.7 / 0.0% | 0.0 / 94.0% | +0.4 / 95.2% |
| noise of variance 1, 20,000 cases | -0.1 / 100.0% | +6.5 / 14.6% | +3.5 / 32.6% | +4.9 / 30.4% |
| that noise at half of the sites | 0.0 / 95.3% | +5.1 / 20.1% | +1.9 / 52.6% | +2.3 / 52.9% |
| three sites, 30 cases | +0.6 / 93.8% | +3.4 / 97.1% | 0.0 / 94.0% | +4.1 / 96.8% |

Inverse variance is the DerSimonian-Laird estimate. The exact fit integrates a beta-binomial likelihood. Neither models noise.

## Real data

Event counts per study or institution, from the R package metadat and The Cancer Genome Atlas. Rates are pooled, in percent, with
the 95% interval. `glmm_ml` is metafor's logistic mixed model. It estimates the median site's rate, and this method the mean.

| data set | events / n | sites | this method | exact hierarchical | `glmm_ml` (median site) | its mean over sites |
|---|---|---|---|---|---|---|
| pritz1997 | 246 / 326 | 14 | 75.4 (68.4 to 81.8) | 76.4 (66.6 to 84.6) | 79.8 (69.2 to 87.5) | 77.4 |
| nielweise2007_treated | 27 / 2495 | 18 | 1.2 (0.7 to 1.7) | 1.4 (0.7 to 2.6) | 0.8 (0.4 to 1.6) | 1.2 |
| greb2008_cr_hdct | 725 / 1072 | 14 | 66.4 (60.5 to 72.1) | 63.9 (53.6 to 72.7) | 66.1 (55.9 to 74.9) | 64.4 |
| tcga_lgg_temozolomide | 11 / 93 | 17 | 12.9 (6.7 to 20.7) | 16.6 (7.0 to 30.1) | 5.0 (0.4 to 39.3) | 19.1 |
| tcga_paad_gemcitabine | 24 / 58 | 17 | 40.8 (28.6 to 53.5) | 42.0 (29.1 to 55.7) | 41.4 (29.5 to 54.3) | 41.4 |
| tcga_brca_cyclophosphamide | 91 / 95 | 20 | 93.7 (88.1 to 97.6) | 93.7 (85.6 to 98.1) | 95.8 (89.3 to 98.4) | 95.8 |
| tcga_all_cisplatin | 250 / 319 | 61 | 77.2 (71.5 to 82.5) | 76.7 (69.1 to 83.1) | 81.5 (72.5 to 88.1) | 77.0 |

Where sites differ much, the interval is up to half narrower than the exact fit's: one therapy is too little to move τ² from its prior.

## Missing sites

Each of 100,000 queries drives the closing code on 400 sites and 17 million patients, with simulated arrival times and each
packet's rounded count as its bound. An escalation is **needless** if the sites that could reply truly had both coverages and the
leader of all sites. **Flagged** is `missing_could_change_top`. The last two columns are shares of the answers with figures.

With 2% of sites offline and 1% paused:

| rule | waits for the deadline | escalates, all sites would not | needlessly | flagged | other leader or status, no flag |
|---|---|---|---|---|---|
| this method | 0.26% | 0.256% | 0.067% | 1.5% | 0.001% |
| wait for all sites | 98.18% | 0.256% | 0.067% | 1.5% | 0.001% |
| fixed cut-off | 0.00% | 0.076% | 0.000% | 0.0% | 0.289% |
| site-count coverage | 0.00% | 0.076% | 0.000% | 0.0% | 0.289% |

A fixed cut-off ranks whatever has arrived. Site-count coverage requires 80% of the sites and has no bounds. This method in other scenarios:

| scenario | waits for the deadline | escalates, all sites would not | needlessly | flagged | other leader or status, no flag |
|---|---|---|---|---|---|
| stalls only | 0.00% | 0.000% | 0.000% | 0.0% | 0.000% |
| 2% offline | 0.00% | 0.151% | 0.035% | 1.3% | 0.001% |
| 2% refusing | 0.00% | 0.157% | 0.029% | 1.2% | 0.006% |
| largest sites offline | 0.00% | 0.200% | 0.035% | 1.6% | 0.017% |
| largest sites paused | 1.08% | 0.200% | 0.035% | 1.6% | 0.017% |
| largest sites refusing | 0.00% | 0.200% | 0.035% | 1.6% | 0.017% |
| one region offline | 0.00% | 0.731% | 0.531% | 1.6% | 0.004% |
| one region silent | 1.81% | 0.714% | 0.535% | 1.6% | 0.003% |

Planted rare variants have 3 to 12 patients at each of 3 to 8 sites. Each holder in turn is offline, paused, refusing and 1 s late.
A changed suggestion counts even if it is flagged.

| rule | gathers | suggestions that the holder would have changed | suggestions lost to a holder that is 1 s late |
|---|---|---|---|
| this method | 87236 | 0 | 0 |
| wait for all sites | 87236 | 0 | 0 |
| fixed cut-off | 87236 | 5432 | 3123 |
| site-count coverage | 87236 | 5433 | 3123 |

## Exactness

`tools/check-exactness.sh` checks that 1,000 answers of each method version, and the unrounded fits, are identical under
`GOAMD64=v1`, `v3` and arm64 (with `qemu-aarch64`), and that the compiled code has no fused multiply-add.
