# "BRCA wildtype" beside an alteration unranked the PARP inhibitor

The `answers` tester, a model, found it in an earlier fix. For ovarian cancer with `BRCA wildtype` and `HRD positive`, platinum at 40% was suggested over the PARP inhibitor at 70%.

**Cause.** The text has three findings and two are matched, so the server matched `BRCA1:wildtype` without `BRCA2:wildtype`. Such a group can include patients with a BRCA2
alteration, and the rule against that barred the therapy. The choice of findings did not know the rule.

**Fix.** Normalization moves the negative results of a therapy's targets to the context if they bar it and a driver or an alternative target is matched. Otherwise it matches
both negative results, in place of a finding that predicts no response. It does so for stated biomarkers too, so that a saved profile and its request keep one canonical form. Lifting the bar instead would rank the therapy from BRCA2-altered patients again.

The first fix moved the negative result in every case. A later tester, a model, showed that a lone `BRCA1:wildtype` was then answered from BRCA1-mutated patients, which reversed the leader.
The second displaced any other finding, and another tester, a model, showed that dropping `TMB high` reversed the leader too.

The third kept `BRCA1:wildtype` beside such a marker, which left the PARP inhibitor unranked. Now the marker is matched alone if every target is stated to be negative, and sites then omit
the PARP inhibitor's courses with a BRCA alteration. An exact match needs a criterion for two negative genes, which a site would not have until its next build; it would answer with no patients until then.

**Cost.** The other therapies of such a profile are counted without the negative result. During an upgrade, a coordinator of the earlier release still matches `BRCA1:wildtype`, so it gives 409
for the repeat of such a query that an upgraded one saved. Waiting for `raise-version` would avoid that, but would save wrong suggestions until then.

**Test.** `TestMovingNegativeResultsLosesNoCriterionThatDecides` checks on every combination that no earlier reversal returns. Also `TestDefaultClassCombinesItsTargetsAndExceptions`, `TestNegativeResultOfSomeTargetsIsUnmatchedOnlyBesideADriver`. `TestKnownIssueEarlierReleaseRefusesACorrectedProfile` shows the cause of the 409.
