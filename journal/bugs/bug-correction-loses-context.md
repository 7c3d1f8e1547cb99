# A spelling correction changed more than the word

**Found by** the `web` tester, a model. Under `Not detected:`, accepting "EGFR L858R" for `EGRF L858R` made it a finding. Accepting the suggestion for `stage IV lung adenocarcnoma` or `HER2+ breast cancr` dropped the stage or the finding.

**Cause.** A suggestion for a finding was its line without the heading, and one for a cancer type was a bare code.

**Fix.** The findings route also returns `corrected_texts`: the whole text with only that word replaced, which the client reads again.
A cancer type's suggestion is the text with one word corrected, or a code if the text states nothing else. Where no such text exists, nothing that would drop a finding is suggested. No cost was measured.

**Tests.** `TestCorrectionKeepsTheHeading` and `TestDiagnosisSuggestionChangesOnlyTheMisspeltWord`.
