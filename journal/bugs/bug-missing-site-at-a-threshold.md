# A missing site changed an answer unflagged at two thresholds

**Found by** the tester of the core under load, a model. With one of the only three comparing sites late, a suggestion was saved as `no_clear_benefit` at once. With noise at 4 of 14 sites
and one of those paused, 12 of 50 suggestions would have been escalations. None had `missing_could_change_top`.

**Cause.** Two rules of method version 3 ignored the margin for missing sites: the count of comparing sites, and the share of the patients that noise hides. A property test with noise then showed
more of the kind. A site adds the same noise whatever its size, and that noise moves a therapy across the limits on its courses and on its sites.

**Fix.** Any missing holder may be the third comparing site. Beside packets with noise, a missing site has at least the share of two sites in the margin, course counts shift by the noise too, and a
therapy keeps its sites only if they exceed the noise by 4.5 standard deviations. The hidden share allows for the missing patients, and no longer counts exact courses as hidden.

| sites with noise | unflagged changes, before → after | flagged |
|---|---|---|
| 10% | 0.019 → 0.003% | 18.0 → 19.6% |
| 30% | 0.005 → 0.005% | 18.4 → 20.6% |
| all | 0.105 → 0.009% | 19.4 → 23.6% |

These are 40,000 gathers each of 5 to 80 uneven sites, on the seed of the test, which also served to find the causes. A new seed gives 0.008, 0.004 and 0.006% in 100,000 each.

**Tests.** `TestThirdComparingSiteIsAwaited` and `TestMissingSitesWithNoiseChangeNoAnswerSilently`.
