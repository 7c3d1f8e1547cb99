# A list took the description of a later gene

**Found by** the grammar's fixer, a model, with probes around the corpus tester's `loss of MLH1, PMS2 and MSH6, MSH6 mutation`.

| text | was read as |
|---|---|
| `mutations in KRAS and TP53, MET amplification` | an amplified KRAS |
| `loss of MLH1 and PMS2, HER2 overexpression` | a retained PMS2 |
| `Expression of MLH1 and PMS2 is lost` | a retained MLH1 |
| `mutations in KRAS, NRAS, BRAF: negative` | altered KRAS and NRAS |
| `mutated EGFR, ALK and ROS1 negative` | a mutated ALK |

**Cause.** `shareSuffixes` never asked where the first list ends. A kind after the last gene went to every gene, and a result only to the last one.

**Fix.** `list_boundary.go` ends the first list at a conjunction followed by a comma, or where only one kind fits a gene. A gene that fits both descriptions is refused.

**Tried and dropped**, on about 430 probes. Refusing every list of three genes with commas also refused `mutations in PIK3CA, TP53, HER2 negative`, so only genes that reports group are refused.
Treating each class as another kind lost the shared detail of `mutations in APC and TP53 (frameshift)`.

**Second repair.** A third corpus tester, a model, wrote 544 model-labelled blind texts: 421 right, 118 refused, 2 misread and 3 doubtful (the second release: 419, 99, 21 and 5).
Its probes showed twelve more kinds, three of them caused by the first repair. The worst, `Loss of MLH1 and PMS2 nuclear expression`, had a retained PMS2,
because only the exact word `expression` completed a loss. The boundary was also unknown to `sharePrefixes`, and ignored `but` and `with`.
`findSuffixList` now decides it once for both directions. Letting any such noun continue any prefix was dropped: it denied PD-L1 in `no EGFR mutation, PD-L1 expression detected`.

**Third repair.** A fourth corpus tester, a model, wrote 521 such texts: 405 right, 113 refused, 1 misread and 2 doubtful (the second release: 400, 96, 18 and 7).
Its probes showed nine kinds, four of them caused by the second repair, such as a list that ended at `together with`. The worst was older:
`No mutations detected in KRAS or NRAS, BRAF mutation detected` had a wildtype BRAF. Since each new reading had caused misreadings, this repair only adds refusals.

**Cost.** `positive for ER, PR, HER2 negative` and `wild-type KRAS, NRAS, BRAF mutated` are refused.

**Tests.** The sections on descriptions before a list in `testdata/findings.txt`.
