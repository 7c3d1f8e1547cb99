# A gene alone blocked its row beside another column's result

- **Found by** `TestKnownIssueAdjacentColumnBlocksAFinding`.
- **How it showed.** `TP53` under "Mutations" beside `HER2+` under "Biomarkers" gave "unclear which result belongs to".
- **Cause.** The cells were joined by `;`, so the grammar took them for a list that can share its last result.
- **Fix.** A full stop ends the first cell if the next one has its own heading and starts with another gene. The cell separator alone was tried first. It does not end a list, because the form joins its entries by it.
  The same gene or family, and cells under one merged heading, are still refused.
- **Test.** `TestGeneAloneKeepsItsMeaningBesideAnotherGenesResult`.
- **Cost.** Two further parses for such a row.
