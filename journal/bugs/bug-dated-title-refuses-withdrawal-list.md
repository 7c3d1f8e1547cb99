# A dated title made `site withdraw` refuse its list

- **Found by** a model tester, who gave eight lists to this release and the previous one. A line `2026-01-10 12:00` above the header was now refused as an unknown id. So was a title with a date in the id's column, as a row of two values.
- **Cause.** The fix for ids with spaces required a word in the cell of the id's column.
- **Fix.** A date is no id, unless an id below the header has its format. Every row that is skipped for this has a space in its first cell, so the previous release skipped it too.
- **Cost.** None measured.
- **Test.** `TestTitleCanHaveADateInTheIDColumn`.
