# Open: a doubtful `death_date` has no note

- **Found by** a model tester.
- **How it showed.** `unknown` for two deceased patients gave 32 successes of `alive_12m` in 40 courses, in place of 30. Two different dates in one patient's rows each decided their own row. Neither had a note.
- **Cause.** `unknown` is a missing value in every column, and a row's own date precedes that of the patient's other rows.
- **Not fixed.** `unknown` can mean an undated death or an unknown vital status. Reading it as a death would drop the survivors with short follow-up from files that write it for the living. No fix was tried.
- **Test.** `TestKnownIssueDoubtfulDeathDateHasNoNote`.
