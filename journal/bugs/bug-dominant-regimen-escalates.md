# A regimen that nearly all patients received was compared with itself

Found by the `answers` tester, a model, on a local cluster. FOLFOX had 60% responses in 1,200 patients and paclitaxel 20% in 60. The answer was `no_clear_benefit`.

**Cause.** A leader must be 4 points ahead of the weighted mean of the other candidates. The regimen's second class had 95% of that weight.

**Fix.** A lead over the therapies outside the regimen suffices too, if one of them has a row. Two classes are taken for one regimen here only if they are mostly combined and their courses outnumber the patients.
Without the latter, any two combination therapies would qualify. No suggestion is lost, since the earlier comparison still suffices.

**Test.** `TestDominantRegimenIsNotComparedWithItself`.
