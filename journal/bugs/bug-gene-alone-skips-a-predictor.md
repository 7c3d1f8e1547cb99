# `EGFR mutation` got pembrolizumab, which `EGFR L858R` bars

A model tester found it: so did `ESR1 mutation` get letrozole, and `EGFR exon 20 mutation` erlotinib.

**Cause.** A finding selected a drug if it could be a listed variant, and barred one only if it certainly was.

**Fix.** A gene or region that can be a listed variant gives an objection, which asks for the variant. A gene that selects the drug is exempt: otherwise `EGFR mutation` would object to osimertinib for C797S.

**Test.** `TestStatementsReachTheRules`.

**Cost.** None measured.
