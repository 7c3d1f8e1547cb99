# Noise suggested a therapy that no patient received

**Found by** the `answer` tester, a model. With noise of variance 25 at 12 sites, 64 of 325 suggestions were of a therapy without any course.

**Cause.** A row needed 5 effective courses at 2 sites, whatever the noise in those counts.

**Fix.** In method version 3 a row needs 5 courses at sites without noise, or at least 4 standard deviations of the summed noise. A therapy that
noise can explain is no alternative for the leader to beat either. That alone hid the best therapy so often, with 500 cases at 30 noisy sites, that 61% of the
suggestions were wrong, against 52% before. So nothing is suggested while noise hides the therapies of over 30% of the patients.

The `answers` tester, a model, later showed that noise also invents the second site of a therapy. Sites with noise now count as several only if their counts
without the largest exceed 3 standard deviations (`TestNoiseInventsNoSecondSite`).

**Cost.** A really used therapy also has no row below that count: 98 courses in the example, and 114 if 400 sites add noise of variance 1.
With that variance at 100 sites, 85% of the suggestions on under 100 patients escalate, against 72%, and 3% get another leader, against 4.2%. Larger queries are unaffected.
With variance 4, 99% escalate, against 89%, and none of 3 planted variants is found, against 2.

**Tests.** `TestNoiseAloneMakesNoRowAndNoAlternative` and `TestNoiseThatHidesManyPatientsGivesNoSuggestion`.
