# Partly open: therapies that do not suit the patient hide a lead

Found by the `answers` tester, a model, on local clusters. FOLFOX was not suggested after pembrolizumab if half of the patients had received that. `LUAD` escalates if 14% of the patients have a ROS1 fusion and respond to crizotinib.

**Cause.** A dominant regimen was recognized against all patients, also those of a barred therapy. An off-target therapy counts in the mean of the alternatives whatever its share.

**Fix.** The patients of the most used barred single therapy do not count against a regimen.

**Tried, and undone.** A lead without the off-target therapies that have under a fifth of the patients. A second tester showed two wrong answers: endocrine therapy was suggested in place of an escalation
when HER2-low was in the context, and a missing site that moved the share across a fifth changed the result without a flag. The needless escalation stays open.
It also affects pancreatic cancer with KRAS G12V, where [`kras_inhibitor` is off target](bug-pan-ras-inhibitor-is-barred.md): a query escalated when 8% of the patients also had G12C and responded to sotorasib.

**Tests.** `TestDominantRegimenLeadsBesideAFailedTherapy`, `TestOffTargetTherapyOfAQuarterOfThePatientsEscalates` and `TestKnownIssueRareOffTargetTherapyHidesALead`.
