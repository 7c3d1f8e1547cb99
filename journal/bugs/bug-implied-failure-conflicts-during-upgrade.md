# A repeat with the prior therapy afatinib got 409 during an upgrade

The `answers` tester, a model, found it in an earlier fix: an upgraded coordinator saved the query, and one of the earlier release refused the identical request.

**Cause.** The saved `prior_therapies` also listed the implied failures, such as `her2_therapy`. The earlier release normalizes the saved list and compares it with its own.

**Fix.** The list names the drug instead, which every release reads as the drug's class, and the assessment derives the implied failures from it. That needs no gate on the network's version,
which would have suggested failed therapies until `raise-version`. A list that the earlier release saved is now its own canonical form. The cost was not measured.

The assessment also knows the tumor, which settled the tester's doubt that lapatinib barred the EGFR antibodies of colon cancer. Afatinib still bars `her2_therapy`, as any drug bars its class.

**Test.** `TestEarlierReleaseRecognizesSavedPriorTherapies`, `TestSecondTargetFailsOnlyWhereTheTherapyNeedsThatTarget`.
