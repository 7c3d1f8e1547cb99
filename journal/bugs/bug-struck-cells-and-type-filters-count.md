# Struck-through cells counted, and a filtered export passed as complete

- **Found by** a model tester.
- **How it showed.** Ten struck rows of a workbook were imported without a note. An export with `_typeFilter=MedicationAdministration?effective-time=lt2021-03-01` gave 40 of 40 successes in place of 20.
- **Cause.** Only the board list read the font. Only a filter on `_lastUpdated` was checked.
- **Fix.** A struck cell is an error, because the format can also mark a finished or deceased patient. A filter is refused if it omits the later or the completed medications. A lower bound is accepted, since every record system has one.
- **Test.** `TestWorkbookWithUnreadCoursesIsRefused` and `TestTypeFilterThatOmitsTreatmentsIsRefused`.
- **Cost.** Such files and URLs need a correction. Other filters, such as on a category or on Conditions, are not judged.
