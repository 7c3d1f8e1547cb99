# Pooling, and what to do about confounding

## Problem

Hundreds of sites send counts, most of them tiny, and a few sites are a hundred times larger than the rest. The answer
needs a calibrated rate per therapy and a leader, in tens of microseconds, with the same bits on every processor.

All figures are from `oncopool evaluate`. Development used seed 1 and 500 to 1,000 trials; `docs/evaluation.md` has seed 2.

## The estimator

| option | 5,000 cases (bias / coverage) | one site holds 60% | 100,000 cases, sites differ much | verdict |
|---|---|---|---|---|
| inverse variance on log odds | +6.0 / 33% | +3.7 / 50% | +1.0 / 65% | the correction for zero counts biases every small site |
| summed counts | 0.0 / 94% | −0.1 / 75% | 0.0 / 46% | ignores variation between sites |
| exact beta-binomial on a grid | +0.2 / 95% | +0.2 / 95% | +0.1 / 94% | right, but needs `Lgamma`, which differs between processors |
| weighted product of experts | 0.0 / 95% | −0.1 / 94% | 0.0 / 94% | kept |

The weighted product met its targets at the first run, so none of its constants changed. One regime missed: an outlying site
with 10% of the cases, always 1.5 log odds high, gives +1.2 to +1.3 points. The exact fit gives +1.4 to +1.5, so this is
contamination that no fit of this model removes. The required regime now draws the sign of the shift (+0.1), and the
one-sided one stays in the table as a stated miss. A robust estimator was not tried.

Rounding for privacy was first proposed as 0.01, with the interval rounded outward. On a common profile the half-width
is about 0.006, so by arithmetic coverage would have been nearly 100%. The step now shrinks with the effective count and rounds to
nearest; coverage of the rounded figures is 93.7 to 95.2%.

## Confounding by site

Share of suggestions with the truly best leader, tuning generator. The first three columns have Simpson's paradox.

| option | 400 sites | 30 sites | sparse | sparse, no confounding |
|---|---|---|---|---|
| plain pooling | 0% | 10% | 0% | 50% |
| a full within-site fit, with a free effect per site | 100% | 96% | 66% | 47% |
| plain; a rival leads if its within-site z is above 1 | 96% | 74% | 42% | 39% |
| the same, above 2 | 77% | 27% | 11% | 50% |
| the same, above 3 | 39% | 10% | 2% | 50% |
| a rival leads if it is ahead within sites and the two differences are 1.5 deviations apart | 99% | 94% | 70% | 39% |
| the same, 2 deviations | 99% | 84% | 59% | 48% |
| and only if the within-site deviation is at most 0.15 | 99% | 84% | 57% | 50% |
| and with Hausman's variance for the disagreement (kept) | 100% | 96% | 63% | 49% |

The first guess, to overrule the pooled order only when the within-site difference is significant, was wrong. The question
is not whether the rival is significantly better, but whether the pooled comparison is significantly broken. Once it is, the
within-site sign is the best guess, however weak.

The held-out generator showed the next to last row at 57% against the full fit's 91% on 30 sites, which prompted the last row. So
that generator was looked at during development, and the reported run uses a new seed. There the kept rule is at 81% against 90%
on 30 sites and 45% against 72% on sparse data with confounding, and at 61% against 55% on sparse data without.

On ranking alone the full fit is better under confounding. It was not kept because it is worse on ordinary sparse data, it
takes 30 passes over all cells with `Exp` and `Log`, and its order would disagree with the rates shown even without confounding.
It remains as `findWithinSiteLeader` in the evaluation. The kept rule's misses are rarely `clear`: at most 2.2%.

Taking a quarter of τ² as specific to a therapy left 12.5% of the 6-site suggestions wrong and `clear`; taking all of it, 5.3%.
On the held-out generator that figure is 13 to 17%. Most of those leaders are truly the best at the six sites drawn, which is
sampling error and not a reversal, so the check now counts leaders that are worse at the included sites (2.2%). Both are reported.

The cost is that `sites` is named as a possible reversal in 20% of unconfounded common profiles and nearly all sparse ones, where
few sites gave both therapies. That is true of such data.

## Confounding by stage and line

Packets have no strata, and adding them would release far more about each patient. The options were argued, not all built:

| option | effect |
|---|---|
| never `clear` unless the profile fixes both | honest, but `clear` disappears even for 75% against 27% |
| one bound on the odds ratio | a bound that stops a strong paradox (16) also stops every real targeted therapy (3 to 8) |
| a wide bound, and a narrow one for a leader that targets the profile's alteration (kept) | 56% of on-target leaders are `clear`, and 6% of the others |

A stage bound of 3 let 0.1 to 0.2% of one case through, whose true bias was at the bound; it is now 4. A targeted leader under extreme
confounding is still `clear` and wrong in every trial. The method page says so.

## Bugs that the evaluation found

- **An ALK inhibitor led plain lung profiles**, in 7.4% of all suggestions. The cohorts give it to ROS1 fusions, as clinics do, and
  ROS1 is not among its target genes, so the target-gene rule did not remove those courses. Deleting that from the generator would
  have hidden a real hazard. An off-target therapy now leads only with a fifth of the matching courses: 0.06 to 0.19%.
- **`clear` without a comparison.** With three sites, often only one therapy is ranked, and it was `clear` beside an unranked
  rival with 4 responders of 4. Rivals now count from 3 effective courses. With the other changes of that step, wrong and `clear` went from 22% to 19% of suggestions.

## Exactness

Removing one `float64()` wrapper changes the digest of the raw fit under `GOAMD64=v3`, but none of 1,000 rounded answers.
A test on answers alone would miss it. So the tests pin the raw bits, and the script also searches the assembly for fused instructions.
