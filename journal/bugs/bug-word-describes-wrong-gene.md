# A word between two genes described the wrong one

Found by models that repaired the findings grammar, and by a new property test. `BRCA2 N372H, benign TP53 mutation` counted BRCA2, `no EGFR but ALK` made ALK negative, and `EGFR;PD-L1:negative` and `EGFR L858R, ALK fusion: none detected` altered EGFR.
Across a line break, `KRAS` above `G12C mutation, PD-L1 TPS 60%` gave `CD274:G12C`, and `EGFR mutation` above `Result:` and `Pending` counted EGFR.

**Cause.** Words before a gene always went to that gene, "but" and "with" were commas, and a heading always ended the item above it.

**Fix.** The words are also read with the previous item, and the statement is refused if that is valid and means something else. No denial is shared across "but" or "with". A line that starts with the end of an item refuses both lines.
A gene alone before `NAME:result` is an alteration only if the name is the canonical symbol, as an export writes it. Contradictory results in such a list are both left out.

`EGFR:;KRAS:G12C` stays an EGFR alteration. TCGA's files write a mutation without a protein change so, also for ALK and BRAF, and they must import as before. The manual documents the form.

**Cost.** `EGFR, wild-type KRAS` is refused; `EGFR mutation, wild-type KRAS` is read.

**Tests.** `TestRewrittenReportIsReadTheSameOrRefused`, `TestOppositeResultsInOneCellAreUnknown` and `testdata/findings.txt`.
