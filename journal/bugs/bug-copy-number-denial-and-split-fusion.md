# A denied copy number change, a ratio and a split fusion were misread

**Found by** the second corpus tester, a model, with probes of the grammar. None of its 544 model-labelled blind texts was misread.

| symptom | cause | fix |
|---|---|---|
| `HER2 1+, ratio 4.5` was HER2-low. So was `HER2 1+; HER2 ratio 4.5`, a regression of 44d70e5, which joins two scores of HER2. | The score took the label `ratio`, so the ratio was never checked. | A score takes no label, and the conflict is refused. |
| `EGFR mutation, no CNV` was wildtype | The denial had no subject, and took the earlier one. | Refused. |
| `FGFR2- BICC1 fusion` was FGFR2-negative | The hyphen was a minus sign. | Refused between likely fusion partners. |
| `BRAF V600E` or `BRCA1/2` beside a table's empty cell was an alteration | The pattern had only single symbols. | It also has a substitution, an exon and a slash. |
| `Mismatch repair` or `1. Microsatellite instability` above `MLH1 intact` was a finding | Neither counted as a title. | Refused, unless both lines are items of a list. |
| `No mismatch repair deficiency` above `MLH1 intact`, `PR negative (Allred 0 of 8)`, `PR (clone 16): negative` and `Prostate, non-metastatic adenocarcinoma` were refused, by 44d70e5 | A denial counted as a title, a scale's maximum and a clone as scores, and `non-` was ignored. | They are read again. |

**Tried and dropped.** Undoing the join of two HER2 statements refused only the ratio and kept HER2-low from the score, and it refused `HER2 1+; HER2 ratio 1.1`.
A first check of fusions refused `EGFR- EML4-ALK fusion`.

The page, board rows and `parseBiomarker` each trim the tab of an empty last cell, so a name alone below a table's row is taken for such a cell (`TestEmptyLastCellIsNoAlteration`).
The first version missed names with a hyphen, such as `HER-2`, as a further tester, a model, showed. The line's tokens now decide whether it has a result.
`EGFR mutation, not detected CNV` was wildtype, and `MMR` above `MLH1 loss` added a finding without a result; both are refused.

**Cost.** A real finding such as `EGFR L858R` beside an empty cell is refused, as is `HER2 3+, copy number 4`.

**Open.** `TestKnownIssueDefiniteTextIsRefused`: texts that 44d70e5 newly refuses. Each is close to a text that was misread, such as `EGFR CNV negative` or `Lung, metastatic adenocarcinoma`, so the refusals stay.

**Tests.** The last sections of `testdata/findings.txt` and `testdata/cancer_types.txt`, and `TestEmptyCellAfterAVariantIsNoAlteration`.
