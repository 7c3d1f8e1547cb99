# Merged cells changed the meaning of a workbook

Found by the `imports` tester, a model. Genes under the subheading Negative became alterations. A total row with a merged label refused the file.

**Cause.** Every column under a merged heading was joined, and a merged value was copied into other columns.

**Fix.** A finding under a subheading that is not neutral refuses the file. A merged value belongs to its first column, and the second row of a header is no course. An id formula that gives 0, as a reference to an empty cell does, is no patient. The time cost was not measured.

**Tests.** TestWorkbookSubheadingCanChangeTheMeaningOfFindings, TestWorkbookMergedLabelFillsNoOtherColumn.
