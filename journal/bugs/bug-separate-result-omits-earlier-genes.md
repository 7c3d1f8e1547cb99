# A separate result in the form omitted earlier genes

**Found by** the second page tester, a model.

**Symptom.** `EGFR gene` or `KRAS exon 2`, and then `no mutations detected`, were asked as alterations. So is KRAS after `KRAS`, `NRAS`, `BRAF wild type`, or after `MSS, KRAS and NRAS`, `no mutations detected`.

**Cause.** `hasOnlyGenes` tests every word of the whole entry, and earlier genes are joined only after a result without a gene.

**Fix.** The word `gene` is ignored. A separate result that denies mutations marks an entry that ends with genes alone, an exon or a codon.
A gene's normal result marks the genes alone before it, if the last is of its group, such as RAS and BRAF, or if two are drivers.
A gene under a heading such as `Detected:` no longer takes a later result; the comparison below showed that `NGS negative` reversed it.

**Regressions.** The `web` tester, a model, found two in b74665b. `PD-L1 positive: TPS 60%, ALK` counted as a heading, so ALK stayed altered before `no fusions detected`.
The result of PD-L1, HER2, ER or PR is now no heading, and any other such text is marked. `EGFR L858R exon 21` counted as a region; now the parsed variant decides, which also covers `BRAF V600` and `EGFR ex19`.
A gene's absent or missing result, such as `BRAF V600E not detected`, now counts as a normal one does, and `no mutations or fusions` as a denial of mutations.

**Rejected.** Joining any earlier gene would mark `APC`, `TP53` before `KRAS wild type`. Other genes alone, such as `EGFR` before `ALK negative`, stay alterations.

**Cost.** The first two rules newly marked 11 of 144 sequences of entries. One who means a mutation by `KRAS` before `BRAF wild type` must write `KRAS mutation`.

**Tests.** `TestEntriesAreReadTogetherIfThatChangesTheirMeaning`, `TestSeparateResultMarksEarlierGenes`, `TestNegativeFusionResultAppliesToATrailingGene`, `TestMarkedGeneIsAskedAfterItsCorrection`.
