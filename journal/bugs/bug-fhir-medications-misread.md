# FHIR medications lost drugs and started lines

The `imports` tester, a model, found it. A mixture of etoposide and cisplatin counted only for the first. Each renewal of a stopped prescription was a
new line. A held dose of 0 was a course, and an order 40 days before the first dose set the start.

**Cause.** Ingredients were read as synonyms of one drug. A supply counted only in the status `completed`. The dose was not read, and only a dose
within 28 days replaced its order's date.

**Fix.** Each active ingredient is translated. A renewal within the supply continues the course. Held and zero doses are left out with a reason. An
order without its own dates, for a drug that is not taken at home, yields to a first dose within 90 days. A relapse ends an adjuvant treatment, so the
same drug can start a course. No cost was measured.

**Test.** `TestMedicationRecordsGiveTheTreatment`.
