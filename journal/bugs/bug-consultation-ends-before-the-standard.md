# A consultation ended without figures for the standard therapy

A model tester found it: BRAF V600E with MSI-high got no figures, and KRAS G12C in line 2 stopped at chemotherapy.

**Cause.** Two decisive findings were never tried alone, and any rankable row ended the broadening.

**Fix.** Each such finding is tried alone at the end. Small rows without the standard start a search for it, which keeps the earlier answer if it fails. It never leaves line 1, where chemotherapy is the standard for KRAS G12C.

**Test.** `TestBroadeningGoesOnUntilTheStandardHasARow`, `TestBroadeningKeepsTheFindingThatDecidesInTheCancerType`.

**Cost.** More queries for such profiles.
