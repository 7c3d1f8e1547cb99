# Words around a drug were ignored

Found by the `imports` tester, a model. With `placebo` mapped to `ignore`, "pembrolizumab placebo" counted as pembrolizumab. "FOLFOX then FOLFIRI + bevacizumab" was one course. "s/p adjuvant chemotherapy" made a first-line course adjuvant. "none" ended a course, and "F/U" was fluorouracil.

**Cause.** Each rule matched one word or drug and dropped the rest of the text.

**Fix.** An ignored word is split from an item only if the dictionary knows it. Every added drug of a later phase must be planned. A mention of earlier adjuvant treatment is not the setting. Statements of no treatment have no drug. More sequences are dropped, each with its reason. The time cost was not measured.

**Tests.** TestIgnoredWordDoesNotEstablishADrug, TestSequenceIsDroppedUnlessEachPhaseIsPlanned, TestEarlierAdjuvantTreatmentIsNotTheSetting, TestCourseKeepsItsOwnFacts.
