# Board lists recognized negative results and group headings by lists of words

**Found by** the page tester, a model.

**Symptom.** `MSI | Stable`, `HER2 | 0` and `EGFR | NGS | Negative` under Biomarker and Result were asked as alterations, and so was a column below the group heading "Ruled out" beside a title.
In the other direction, a case's Status `Pending`, or a row with only an ICD code and a remark, refused the whole list.

**Cause.** A result denied its test only if it was a listed negative word in the adjacent column. Any one text beside a title was a remark.

**Fix.** Both defaults are reversed. Beside a bare test name, a result column must hold a known positive result, and unread columns between the two are skipped.
Only a weekday, a label with its value or a name with an initial is a remark. Status beside a report is the case's, and denies only with a negative word.

A model that checked this fix found that Score, Value and "Result (IHC)" were no result columns, nor was one before its test or behind the stage, and that "Excluded" above the first column or "Ruled out by the board" was a title.
A column of results now belongs to the nearest column of findings anywhere in the row, unless it names a test of its own.

The next page tester found that Status `Stable` beside KRAS then refused a list, that more headings and values were missed (`Present?`, `ND`, a column after the therapies), and that `KRAS | G12D` asked for any KRAS alteration.
"Stable" and scores now deny only their markers. A result that narrows a gene alone refuses the list, as does a missing result. Result columns are still recognized by the words of their headings; any other is named as not read.

**Cost.** A result such as `PD-L1 | 60%` or `MSI | high` refuses the list instead of being dropped, and other text above the findings needs an empty row below it.

**Tests.** `TestResultColumnMustConfirmItsTest`, `TestNegativeResultInAnyColumnIsRefused`, `TestGroupHeadingBesideATitleIsRefused`.
