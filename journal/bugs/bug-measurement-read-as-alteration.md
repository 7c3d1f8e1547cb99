# A stain, a measurement or a test's name was read as an alteration

Found by a model that audited the findings grammar with texts of its own. `EGFR strongly positive` and `EGFR positive H-score 200` were mutations, `ROS1 diffusely positive` a fusion, `eGFR normal` wildtype,
`EGFR mutation, M1a` a substitution, `PD-L1 TPS 0.6` (a spreadsheet's 60%) negative, and `NGS for EGFR L858R` a finding. `KRAS wild-type: no` was wildtype, `TMB 5 (high >=10)` high, a negative MLPA a normal BRCA1, and `erlotinib (-)` a failed therapy.

**Cause.** The words of a stain were checked and then omitted, and the other texts also spell a valid finding.

**Fix.** A word of a stain marks its gene's result as one. The other forms are refused, and so is a gene alone beside a filler such as "on" or "is".

**Cost.** `p53 negative` and `HER2 loss`, which each have two meanings, are refused.

**Tests.** `testdata/findings.txt` and `TestPriorTherapyThatWasNotGivenIsRefused`.
