# A board row kept the answer to its earlier text

The `web` tester, a model, edited a row while its interpretation was delayed. The late response took a new query id for the old profile, and the edited row kept that answer.

A row now gets its id only while the step that requested the interpretation is shown, and the id is stored with its profile. The form and the list share that store (`consultations.js`), and repeat an incomplete consultation up to six times while they show its saved parts.
A row that is opened therefore keeps the note on a missing part. The retry also includes rows whose broadening met an outage, which the API now reports as `can_retry`.
Once one row has reached no coordinator, the remaining rows fail at once; 30 rows had needed 160 s to reach the retry button.

Cost: not measured. Tests in `internal/coordinator/web`: `TestRowEditedWhileAskingGetsItsOwnAnswer`, `TestIncompleteConsultationIsShownAndContinued`, `TestContinuationIsBounded`, `TestRetryIncludesRowWhoseBroadeningMetAnOutage`, `TestListStopsAskingDuringAnOutage`.
