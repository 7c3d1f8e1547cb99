# A finding that selects a therapy became context

Found by the corpus tester, a model. PR from the cancer type's name displaced the only typed biomarker, HER2-low lost to PR and TP53, and `MET IHC 3+` displaced PD-L1. `EGFR high` counted as a target.

`RankFinding` took PR for a driver through its family, HER2-low for a normal result, and only the variant `expression` for a stain. HER2-low and PR now have their own ranks after the predictive markers,
the name's PR does not compete beside ER, and every stain is incidental. The default rules except `high` where they except `expression`. Some profiles now match other cases.

Test: `TestFindingThatSelectsATherapyIsKept`.
