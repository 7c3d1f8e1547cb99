# A column of negative results was read as alterations

The `notation` tester, a model, noted it as a lead. A case file with the heading "Biomarkers (-)" and the cell "EGFR" stored an EGFR alteration.

**Cause.** Headings were compared without their punctuation, which includes the minus sign.

**Fix.** A final minus sign is part of the heading, so the column is an extra one. A file without another column of biomarkers is refused.

**Test.** `TestColumnOfNegativeResultsIsNotTheBiomarkers`.
