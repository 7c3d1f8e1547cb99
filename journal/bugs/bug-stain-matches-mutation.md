# A positive stain matched a query for a mutation

Found by the second `notation` tester, a model. Courses with `EGFR IHC 3+`, `CD117 positive` or `BRCA1 IHC positive` were counted for `EGFR mutation`, `KIT mutation` and `BRCA1 mutation`, and could produce a ranking alone.

**Cause.** `IsAlteration` is true for `expression` and `positive`, so `MatchedCriteria` added the gene alone, which is also the canonical form of `GENE mutation`.

**Fix.** An expression matches only itself and its classes, except for the proteins whose name alone means the stain. A new canonical form for stains was the other option. It would have
left stored findings and case files with `KIT:positive` wrong, and changed the record hashes by which a withdrawn patient is recognized. With the chosen fix, spellings, the definition's digest,
`IsAlteration` and stored signatures stay the same, and a repeated format 3 rebuild keeps the old rule. Saved answers record their assessments, so they render as before.

The rows of a stain leave the gene's cohorts, and [keep their fingerprints](bug-stain-charges-packets-again.md).

**Cost.** A site applies the rule at its next import or rebuild. Packets that lose such a patient are charged again. `TP53 positive` and `IDH1 IHC positive` no longer count as mutations, though they often are.
A stain still counts as an altered target where the biomarkers name no target, so that such a course stays out of an unselected group.

**Tests.** `TestPositiveStainMatchesNoMutationQuery`, `TestStainKeepsItsGeneInSignaturesAndFormat3`, `TestStainLeavesItsGeneAfterAFormat3Build`.
