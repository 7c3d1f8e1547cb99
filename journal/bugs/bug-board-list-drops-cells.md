# A board list dropped cells, or sent names

The `web` and `clients` testers, models, loaded lists with merged cells, blank headings, hidden rows, a second sheet and `#N/A`. The page said "all understood", and a lung patient lost T790M.
A line break in a pasted cell, or a second header, shifted a name into a column that is sent. Both readers knew only a grid of strings and ignored whatever had no known heading.

Both readers now keep merged ranges, hidden rows and number formats, and account for each cell: it is used, or named in a note that the editor, the results, the pack and the CSV all show.
A list is refused if two short lines could be one row, if a heading stands in another column that is sent, or if a row has neither label nor cancer type below a labelled one.
Notes name columns and rows but not their content, so that an export holds no more personal data than before. A column under a blank heading is not sent, because it could hold names. A heading such as "Biomarkers (-)" is now unknown; its genes were read as alterations.

The same change reads quotes inside a field and line breaks in headings, shows labels as the sheet does, leaves section and total rows out, ignores a dash in a second column of findings, and divides requests by size.
Package `csv` has no mode that accepts a stray quote without letting an unclosed one swallow rows, so the terminal uses the page's field pattern. It reads workbooks with the sparse reader of `platform/workbook`, which ends the slowness with cells in the last column.

Cost: tab-separated text whose adjacent rows lack many trailing tabs is now refused. Time was not measured.

Tests: `internal/coordinator/web/table_test.go` runs both readers; `TestUnreadCellsAreNamedInEveryOutput`, `TestErrorValuesAndOversizedRowsAreNotAsked`, `TestListWithUncertainColumnsSendsNothing`, `TestEmptiedRowLeavesTheList`; `TestLongRowsAreDividedBySize` in `cmd/oncopool`.
