# A board list asked about negative results, shifted cells and half a patient

The `page` tester, a model, found these in both list readers after the fix for dropped cells.

- A heading merged over the subheadings Detected and Not detected made both columns positive findings. A row next to the header that divides a heading of findings or therapies and has no single cancer type, or that has a word such as Negative above one, now refuses the list.
- Chromium copies no tab for a cell that `rowspan` or `colspan` covers. The short row was read as lacking its last cells, so a line became a stage and a name a cancer type. The text does not say which cell is missing, and a merged last column looks exactly like trimmed tabs, so every short row is refused, as in CSV.
- Any label cell of a row's own started a patient, so a running number split a merged name's rows. The column No. no longer does; another own label under a merged one is refused.
- A hidden row under a merged label was read, because only a wholly hidden patient was skipped. Rows are now skipped one by one. A hidden column of findings beside a visible one is named and not read; other hidden columns are read and named, since leaving out a failed therapy is as harmful.
- A second header with one known heading was read as a patient, and a name below it was sent. One certain heading in a used column now refuses the list: the header's own text, an identifier such as Pt name, or a heading that moved into a column that is sent.

Cost: tab-separated text whose trailing tabs were trimmed is refused, with a message that names the row. So is a first patient who has no cancer type and a cell in a merged heading's second column. Time was not measured.

Tests, in `internal/coordinator/web`: `TestSecondLevelOfHeadingsIsRefused`, `TestShiftedCellsAndSecondHeadersAreRefused`, `TestMergedLabelJoinsNumberedAndVisibleRows`, `TestHiddenColumnIsNamed`.
