# A row's short label was sent inside its findings

**Found by** the second page tester, a model.

**Symptom.** `EGFR L858R (4217)` in the row labelled `4217` reached the coordinator, as did `A12`, `17B` and `PT-7`.

**Cause.** A label's code needed leading letters and two digits, and was exempt if it resembled a term.

**Fix.** A cell that has the whole label in parentheses is withheld, if the label has a digit and at least three characters.

Elsewhere in a cell, a part of the label such as `4217`, `17B` or `PT-7` is withheld, unless it is in a listed name, or its context makes it a position, a score or a dose.

The number also counts without the label's leading letters and zeros, as in `MRN4217`, and one that resembles a year counts in parentheses.
`PSMA-617` and `lutetium-177` are exempt; 68ec70a had withheld them in a row with that number. The `web` tester, a model, found these cases.

**Cost.** Measured before those additions. Each number of three or four digits in five of the parsers' corpora was made its own text's label. Of these 723 worst cases, 7 are newly withheld, such as `EGFR 790 negative` in the row `790`.

**Open.** `TestKnownIssueLabelInTheFormOfATermIsSent`. `A12` has the form of a term, and `24-17` that of a range.

**Tests.** `TestShortLabelInParenthesesIsWithheld`, `TestShortLabelOutsideParenthesesIsWithheld`.
