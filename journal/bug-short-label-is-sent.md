# A row's short label was sent inside its findings

**Found by** the second page tester, a model.

**Symptom.** `EGFR L858R (4217)` in the row labelled `4217` reached the coordinator, as did `A12`, `17B` and `PT-7`.

**Cause.** A label's code needed leading letters and two digits, and was exempt if it resembled a term.

**Fix.** A cell that has the whole label in parentheses is withheld, if the label has a digit and at least three characters.

**Open.** `TestKnownIssueShortLabelOutsideParenthesesIsSent`. Elsewhere in a cell, such a label can be a position or a dose; no repair was tried.

**Test.** `TestShortLabelInParenthesesIsWithheld`.
