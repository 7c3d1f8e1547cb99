# The checks of a board list refused ordinary lists

The `page` tester, a model, compared the list readers with the released ones. A row with the assay NGS and `No` or `Patient 1` was "a second header", because values that fold to a heading counted, also in unused columns.
"Biomarkers (+/-)" was taken for a heading of negative results. A dash under a merged heading, or `pending` in a second column of findings, was joined to the finding on its left, which the grammar refuses.

Values with digits no longer count as headings, and unused columns count only if they name both the cancer type and the findings. A dash or `pending` is joined only where it can be a result: after a bare gene symbol, or in a column that has results such as `+` in other rows. Otherwise the dash is an empty cell, and `pending` goes to the patient's note.

Cost: not measured. Test: `TestValuesThatResembleHeadingsOrResultsAreRead`.
