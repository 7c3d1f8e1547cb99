# CDS Hooks lost a reduced LVEF or a DPD deficiency

Model testers found that an LVEF of 30 to 35% as a range, an integer or a component left an earlier 60% in force, that `DPYD *1/*2A` under a general code was ignored, and that a later failed test erased a deficiency. A kidney transplant, rheumatoid arthritis and a recurrence after stage II were ignored too.

**Cause.** The reader skipped values of other types, sought the gene only in the test's name, and kept the last day with any text.

**Fix.** Every Observation or component that names a test is a result. An abnormal genotype always holds, and so does the latest readable LVEF. An unread result that can outdate one gives a warning, and removes `normal lvef`. Diagnoses are also read by ICD-10 code and usual name, and a later status of relapse needs a review.

**Test.** `TestExcludingRecordIsSentOrGivesAWarning` and `TestLaterRelapseStatusNeedsAReviewOfAnEarlyStage`.
