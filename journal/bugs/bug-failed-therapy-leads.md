# A failed regimen, class or second target led

The `answer` and `web` testers, both models, found it. After `mFOLFOX6` the therapy `folfox` led, after `carboplatin` the class `platinum` if both were therapies, and after
entrectinib the ALK inhibitor.

**Cause.** Prior therapies were resolved one drug at a time, a therapy's own name ended the search, and a drug had one class. The import had its own, fuller rule.

**Fix.** Queries and sites share `drug.ContainsTherapy`, which now gets the drugs of all prior therapies together. A model-labelled table gives about 30 drugs a further class.
It applies only to failures, so no count or digest changes. Such a profile [also lists the drug](bug-implied-failure-conflicts-during-upgrade.md), and an answer saved with the shorter list still matches its request.

**Test.** `TestFailureCoversRegimensClassesAndFurtherTargets`, `TestRepeatedQueryMatchesAProfileSavedWithoutImpliedFailures`.
