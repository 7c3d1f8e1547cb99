# A separate result in the form omitted earlier genes

**Found by** the second page tester, a model.

**Symptom.** `EGFR gene` or `KRAS exon 2`, and then `no mutations detected`, were asked as alterations. So is KRAS after `KRAS`, `NRAS`, `BRAF wild type`, or after `MSS, KRAS and NRAS`, `no mutations detected`.

**Cause.** `hasOnlyGenes` tests every word of the whole entry, and earlier genes are joined only after a result without a gene.

**Fix.** It ignores the word `gene`, so `EGFR gene` is marked.

**Open.** `TestKnownIssueSeparateResultOmitsEarlierGenes`. Ignoring an exon too changed nothing, because `KRAS exon 2` has a variant. No repair was tried for the others: a test of only the last item would mark `KRAS G12C, TP53` before `no fusions detected`, and joining any earlier gene would mark `EGFR` before `ALK negative`. Both are read correctly today.

**Test.** `TestEntriesAreReadTogetherIfThatChangesTheirMeaning`.
