# A later entry reversed a reopened finding

**Found by** the second page tester, a model. A regression of f08d070.

**Symptom.** `EGFR mutation`, a reload and then `NGS negative` asked for EGFR negative, without an error.

**Cause.** A saved finding without a variant got the source text `EGFR`, and a gene alone takes the next result.

**Fix.** Its source text is `EGFR alteration`, a complete finding. `NGS negative` leaves it, and `negative` marks it.
Only an entry that has no meaning without a gene, such as `wild type` or `IHC 3+`, is read with the gene alone.

**Regression.** The first fix, b0bd2d1, used `GENE mutation`, which is a narrower finding for ERBB2, ALK and MET. The `web` tester, a model, found that a reopened HER2 and `IHC 3+` asked for `ERBB2:mutation`.
An unrelated entry such as `TP53` did the same. Of 44 pairs of a reopened gene and an entry, the repair changed 23: they lose that `mutation`, or take `wild type`.

**Cost.** A saved profile does not tell `EGFR mutation` from `EGFR`, so `wild type` alone completes either, if it is the last finding shown.

**Tests.** `TestEntryDoesNotReverseAReopenedFinding`, `TestEntryKeepsTheKindOfAReopenedGene`, and `TestEntryCompletesAReopenedFinding`, which b0bd2d1 had eased and which has its earlier text again.
