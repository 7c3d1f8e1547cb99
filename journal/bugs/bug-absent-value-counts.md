# An absent value became a success or a patient

The `imports` tester, a model, found it. An empty `next_treatment_date` column turned 10 failures into successes, the regimen "Unknown" did not end
the previous course, and 20 rows with the id `#N/A` were one patient. Starts that were known by month decided whether two drugs were one regimen.

**Cause.** The importer asked whether a column exists, not whether it has a value, skipped a row without a known drug, and took any text for an id.
The derivation compared the first days of partial dates.

**Fix.** An empty column is an absent one, and an empty cell yields to a later line with a new drug. An unknown regimen is a treatment, and a dated
row without a drug is a possible one. Placeholder ids are dropped and reported. With partial dates, regimens are derived with the shortest and the
longest delays, and only what agrees is kept. An export without any death also counts its short follow-up towards withholding `alive_12m`. In the TCGA
courses, 3 of 157 sites change, all of which state no next treatment; 2 of the 100 reference rows gain a course and lose a success.

**Test.** `TestCourseKeepsItsOwnFacts`, `TestPlaceholderIDsAreNoPatient` and `TestExportWithoutDeathsHasNoSurvivalOfSurvivorsOnly`.
