# Partly open: the usual target was presumed for the wrong tumors

Found by reading [its rule](bug-usual-target-drops-therapy.md), and by the `answers` tester, a model, on local clusters. The clinical statements are model-labelled.

| symptom | cause | fix |
|---|---|---|
| GIST with an NTRK fusion or PDGFRA D842V escalated for lack of KIT | No other driver ended the presumption | GIST lists its other drivers, after Mathias-Machado et al., Cancers 2022. If one is matched, a KIT inhibitor keeps its rank |
| CML with `no ABL1 mutation` got a chemotherapy | The kinase domain test was taken to deny the fusion | A defining fusion cannot be denied |
| GIST with `PDGFRA wildtype` barred imatinib | The rule for a partial negative result ignored the usual target | It does not apply while that target is likely |
| AML with BCR-ABL1, and a therapy with a `variants` rule, got a worse therapy | They were not covered | They are, if that rule lists the usual variant |
| Hairy cell leukemia escalated although cladribine was far ahead | Its target is treated at relapse | Line 1 gets only the warning, and keeps the rank |
| A tie was blamed on the target, and a warning recommended a failed class | The texts tested only the standing | They test the cause |

**Open.** For another or an unstated line, a network that neither gives the therapy nor records the finding escalates every such query. Packets do not tell a therapy that was not given from one whose courses were omitted.
Dropping the presumption for these types brings back the wrong suggestion, and counting the courses changes matched sets on which the guard has ruled.

IDH-mutant gliomas were listed too, and that was undone: grade 3 names read as the ungraded type, and IDH2-mutant tumors, then escalated. Their queries need the IDH finding.

**Tests.** `TestKnownIssueGliomaOmitsItsIDHInhibitor`, `TestFirstLineRanksTheTherapyOfAnOptionalTarget`, `TestOtherDriverEndsTheUsualTarget`, `TestUsualTargetHoldsBesideOtherResultsAndRules`, `TestFirstLineNeedsNoTherapyForAnOptionalTarget`, `TestUsualTargetIsNamedOnlyAsACause` and `TestKnownIssueUnusedTherapyOfAUsualTargetEscalates`.
