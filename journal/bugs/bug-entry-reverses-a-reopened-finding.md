# A later entry reversed a reopened finding

**Found by** the second page tester, a model. A regression of f08d070.

**Symptom.** `EGFR mutation`, a reload and then `NGS negative` asked for EGFR negative, without an error.

**Cause.** A saved finding without a variant got the source text `EGFR`, and a gene alone takes the next result.

**Fix.** Its source text is `EGFR alteration`, a complete finding. `NGS negative` leaves it, and `negative` marks it.
A score such as `IHC 3+` completes HER2 or PD-L1, if no other gene lacks a variant.

**Regression.** The first fix, b0bd2d1, used `GENE mutation`, which is a narrower finding for ERBB2, ALK and MET. The `web` tester, a model, found that a reopened HER2 and `IHC 3+` asked for `ERBB2:mutation`.
An unrelated entry such as `TP53` did the same. Of 44 pairs of a reopened gene and an entry, the repair changed 23: they lose that `mutation`, or take `wild type`.

Letting a reopened gene take `wild type`, in b74665b, was a second regression, and is undone. The same tester reopened `TP53 mutation`, `MSI-H`, `KRAS`, and `wild type` reversed TP53:
a saved profile keeps neither the order of entry nor the word `mutation`. A reopened gene is also no longer marked by `ALK`, `negative`.

**Cost.** `wild type` marks the last reopened finding. Remove the gene and enter it with its result.

**Edit.** It showed `EGFR mutation` as `EGFR`, which then took `NGS negative`. An unchanged edit is now read as `EGFR alteration`.

**Open.** `TestKnownIssueReopenedDiagnosisFindingKeepsItsMatch`. After `HR+/HER2- breast cancer` with `ESR1` is reopened, `PIK3CA H1047R` is context; without the reload it is matched.
A saved profile does not say which findings came from the diagnosis. No repair was tried, because it would have to guess that.

**Tests.** `TestEntryDoesNotReverseAReopenedFinding`, `TestEntryKeepsTheKindOfAReopenedGene`, `TestUnchangedEditKeepsAFindingComplete`. `TestEntryCompletesAReopenedFinding` lost its `wild type`, which expected the reversal; the first test expects the mark.
