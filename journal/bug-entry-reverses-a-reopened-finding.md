# A later entry reversed a reopened finding

**Found by** the second page tester, a model. A regression of f08d070.

**Symptom.** `EGFR mutation`, a reload and then `NGS negative` asked for EGFR negative, without an error.

**Cause.** A saved finding without a variant got the source text `EGFR`, and a gene alone takes the next result.

**Fix.** Its source text is `EGFR mutation`, a complete finding. `NGS negative` leaves it, and `negative` marks it.

**Cost.** `wild type` no longer completes a reopened gene. It marks the last finding in the saved order, which need not be the last one typed.

**Tests.** `TestEntryDoesNotReverseAReopenedFinding`. `TestEntryCompletesAReopenedFinding` lost its `wild type`, which expected the reversal.
