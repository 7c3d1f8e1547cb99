# Therapies that did not suit the patient hid a lead

Found by the `answers` tester, a model, on local clusters. `LUAD` escalated when 14% of the patients had a ROS1 fusion and responded to crizotinib. FOLFOX was not suggested after pembrolizumab if half of the patients had received that.

**Cause.** An off-target therapy counted in the mean of the alternatives whatever its share. A dominant regimen was recognized against all patients, also those of a barred therapy.

**Fix.** A lead also suffices without the off-target therapies that have under a fifth of the patients. The patients of the most used barred single therapy do not count against a regimen.
The earlier comparisons still suffice, so no suggestion is lost. Of 7,458 answers with figures, from synthetic networks and The Cancer Genome Atlas, 7 gained one.

**Tests.** `TestRareOffTargetTherapyHidesNoLead` and `TestDominantRegimenLeadsBesideAFailedTherapy`.
