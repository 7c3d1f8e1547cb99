# Oral orders started late, and one Encounter lifted a guard

Found by the `imports` tester, a model. An order of sotorasib started with an inpatient dose on day 80, which lost its response. One Encounter in an export of 100 patients let `alive_12m` be published as 1/26.

**Cause.** Only the product's name showed that a drug is taken at home. The guard tested the export, and not the patients.

**Fix.** The route, the dosage text and the generic name count too. The guard counts the short follow-ups of patients without an Encounter. A neoadjuvant course also stays if its drug continues as adjuvant. The time cost was not measured.

**Tests.** TestOrderDatesTheStartOfADrugTakenAtHome, TestExportWithoutEncountersHasNoSurvivalOfTheDeadOnly, TestNeoadjuvantCourseStaysIfItsDrugContinuesAsAdjuvant.
