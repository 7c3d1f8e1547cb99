# Ordinary lists were refused or guessed

Model testers found these in the page:

| input | result | cause and fix |
|---|---|---|
| "Stage at dx" and "Current stage" | the first was preselected | The first fitting column took the role. Two fitting columns now get no guess |
| `MSI-H` beside `none` under Mutation | MSI-H was omitted | `none` is now a result only beside the name of a test |
| a row of `TBD` and `pending` | a second header | Missing results and equal cells are no headings |
| `none detected` in one of two columns of findings | the row was blocked | It is now named in the patient's note |
| `capecitabine 1,000 mg` | two therapies | A comma within a dose no longer separates |
| `ALK fusion` beside the method `FISH` | the row was blocked | Without a column of results, the method now says how the finding was detected |
| `first recurrence` as the line; `IMDC intermediate risk` | refused | Both are now qualifiers |
| an `.xls` file | "no header row" | Its signature gives a message of its own |
| a corrected role under a new title | forgotten | A saved role was reused only if it equalled the guess |
| the labels `(123)`, `$5` and `.5` | numbers in a spreadsheet | They get the apostrophe too |

**Test.** `TestOrdinaryListIsReadOrItsDoubtIsNamed`, `TestRecurrenceAndRiskGroupAreQualifiers`, `TestCommaInADoseSeparatesNoTherapies`, `TestCorrectedRoleOutlastsANewTitle` and `TestExportedCellsStayText`.
In a browser: `TestListWithAwaitedResultsAndADoseIsRead`, `TestCommaInADoseSeparatesNoPriorTherapies`, `TestExcel97WorkbookGetsItsOwnError` and `TestExportedLabelsStayText`.
