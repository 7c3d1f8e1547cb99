# A study's adjuvant courses counted under an unexpected heading

- **Found by** a model tester.
- **How it showed.** With `Adjuvant` under `THERAPY_TYPE` or in a second subtype column, 40 courses were published in place of 20, without a review item.
- **Cause.** The reader of a treatment timeline looked at four fixed columns.
- **Fix.** A cell of any unread column that mentions the adjuvant setting is the course's setting, and so is a planned `EVENT_TYPE`. Making each unknown value of such a column unresolved was rejected, because that refuses ordinary studies.
  A receptor or MSI status in the patient file was ignored in the same way, and now belongs to the patient's only sample.
- **Test.** `TestAdjuvantCourseOfAStudyIsDroppedUnderAnyHeading` and `TestStatusInThePatientFileBelongsToTheOnlySample`.
- **Cost.** A remark such as "relapse after adjuvant therapy" drops its course until `[settings]` or `[headings]` resolves it.
