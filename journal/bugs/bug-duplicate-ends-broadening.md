# A duplicate kept a consultation from broadening

**Found by** a model tester, in the review of method 5. No release had it.

**Symptom.** All sites were online, and two near copies differed in one outcome of a profile with 12 patients. The consultation showed no broader evidence and no note. The release broadened.

**Cause.** Method 5 adds `decisive_site_missing` to `too_few_patients` for any unsent evidence, which includes the uncovered patients of a duplicate. The consultation took that reason for an absent site.

**Fix.** Beside `too_few_patients`, the reason ends the broadening only if a site other than a duplicate may hold patients. Unpaid evidence still ends it, through `budget_exhausted`. The answer keeps its bytes.

**Test.** `TestUncoveredPatientsOfADuplicateDoNotEndTheBroadening` in `internal/coordinator/consultation`.
