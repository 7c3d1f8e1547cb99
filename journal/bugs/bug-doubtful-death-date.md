# A doubtful `death_date` counted as a certain one

- **Found by** a model tester.
- **How it showed.** `unknown` for two deceased patients gave 32 successes of `alive_12m` in 40 courses, in place of 30. Two different dates in one patient's rows each decided their own row. Neither had a note.
- **Cause.** `unknown` is a missing value in every column, and a row's own date preceded that of the patient's other rows.
- **Fix.** `unknown` can mean an undated death or an unknown vital status. In both the patient is known to be alive only until the last contact, which is how an undated death is read. A file that has the word more often than an empty cell uses it for the living, and is read as before.
  Conflicting calendar dates become one range, like a partial date, and decide only the outcomes on which they agree.
- **Limit.** Those courses have no outcome, and are not counted as failures. Day offsets are not compared, because they can count from each row's start.
- **Test.** `TestDoubtfulDeathDecidesOnlyCertainOutcomes`. No second tester has tried this fix.
