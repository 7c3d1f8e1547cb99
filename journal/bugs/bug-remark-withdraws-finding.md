# A finding counted although a remark withdrew it

Found by models that tested and repaired the findings grammar. An import counted EGFR in `EGFR L858R detected. Comment: likely artifact` and `Rule out; EGFR L858R`, BRCA2 below `Family history:` and `Positive:`,
T790M in `Lost:`, `MLH1`, `EGFR T790M`, and the negative results before `insufficient tumor`. Each had a note.

**Cause.** Unread text was harmless by default. It refused only the finding before it, none if it had a label, and any heading with a verdict ended its scope.

**Fix.** Unread text without a gene refuses every earlier finding, and without a label also the later ones up to a heading, unless it is one of a few known fields (`remark.go`). Unread text with a gene refuses that gene's other findings.
A verdict does not end an unread heading, and only a heading that names the tumor ends text about another person or time. `Lost:` stays in force after a lost protein; the noun `Loss:` still lists genes.

**Cost.** A cell with an unknown but harmless remark loses all of its findings, with a note that quotes the remark. No distinct cell of the case files that the project has is read otherwise.
The words for another person or time are a list, so another one (`Neighbor BRCA1 positive. BRCA2 positive`) covers only its own sentence.

**Tests.** `TestWithdrawingRemarkLeavesNoAlteration` and `testdata/findings.txt`.
