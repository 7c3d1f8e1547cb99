# A lead of 35 points escalated when the patients spanned three lines

**Found by** a model tester. With 75% of 60 against 40% of 42, 7 of 24 profiles escalated across three lines, and none in one line.

**Cause.** Few strata of a small site have the 3 patients that a comparison needs. Every shift then kept a prior variance of over 0.3, as if each profile were strongly confounded.

**Fix.** Method 5 compares within whole sites first, and gives [small shifts from strata most of the prior weight](../shared-strata.md#power-against-false-suggestions). At 25 sites, escalations fell from 25 to 4.3%. At 40 sites, 17% remain, and 6.7% in one line.
In `TestKnownIssueLargeLeadEscalatesAtFortySmallSites`, 5.3 of 24 escalate. Lowering `minComparedShare` from 0.3 to 0.15 or 0.05 left 4.4 and 4.2, so it stayed.

**Cost.** Permuted TCGA outcomes get a suggestion in 4.5% of the answers, against 4.2%.

**Tests.** `TestLargeLeadIsFoundAcrossThreeSparseLines` and `TestPermutedRealOutcomesRarelyGiveASuggestion`.
