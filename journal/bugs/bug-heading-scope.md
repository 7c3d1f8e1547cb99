# A heading reached too far, or not far enough

**Found by** the second `notation` tester, a model, with a blind corpus of 812 model-labelled texts (5 misread) and texts written after reading the grammar.
`Lost:` above `MLH1 expression` was retained MLH1. `Amplifications:`, `MYC`, `KRAS G12D`, `TP53` on four lines gave a TP53 amplification, which the previous repair had introduced.
`Results:` or `Negative:` ended `Plasma:` and `IHC:`, so a negative plasma test made the tumor wildtype. An import counted `ROS1 positive; IHC` as a fusion, although a query refused it.
`EGFR;ALK;ROS1;PD-L1:negative` was three alterations.

**Cause.** One structure held both the reach of a denial and the name of the test, and every new section reset it. A heading was compared only with items that had nothing but a result,
and was kept after its list had ended. Text that named a test without being a heading was an error of its own, and changed no other statement.

**Fix.** `testScope` (`heading.go`) holds the specimen, the method and the kind of alteration apart from the denial's scope. Each holds until a heading names another, at any depth.
An item that the kind can complete or reverse is read with and without it, and refused if the readings differ. A gene alone inherits a heading only while every item before it belongs to the list.
A remark that names a test applies to the statements on both sides, and an unread remark refuses the finding before it. Two drivers alone before `GENE:negative` are a panel.

Giving an incomplete item its heading's words was rejected: `Fusions:`, `EML4-ALK`, `EGFR exon 19` would be an EGFR fusion.
The new property tests then found numbered items on the heading's line (`Lost: 1. MLH1 expression`) and titles without a colon.
At larger sizes they found `TMB, IHC negative` as a low TMB and `Not detected: HER2 amplification, high` as an amplification; both are errors now.

**Cost.** More refusals: `Pertinent negatives:` below `Fusions:` can be its subheading, so its genes are left out. Speed was not measured.
Texts that the previous repair refused without need are read again, such as `BRAF wt; KRAS G12D; APC` and `stage IIIC metastatic melanoma`.

**Tests.** `TestLimitedTestNeverGivesTheTumorsResult`, `TestHeadingNeverGivesItsAlterationAfterItsList`, `TestHeadingIsNeverDroppedBeforeItsItem`, `TestPanelWithOneResultNeverGivesAnAlteration`
(`-generated-texts` sets their size) and the last sections of `testdata/findings.txt`.
