# Failures, resistance and negative results ignored alternative targets

Found by the `answers` tester, a model, on local clusters. `alk_inhibitor` had a clear lead for a ROS1 fusion after repotrectinib, for MET exon 14 skipping after capmatinib, and beside ROS1 G2032R without a warning.
`parp_inhibitor` had one for `BRCA wildtype; HRD negative`, from the results of HRD-positive patients.

**Cause.** An alternative target could select a class, but the rules against a class knew only its target genes. The two BRCA results took both matched positions.

**Fix.** A class has failed if a prior drug acted on each finding that selects it. Resistance rules apply whichever finding selects it, and list ROS1 and MET variants, which are model-labelled.
The selecting finding is itself no resistance, as NRAS was in melanoma. The row notes that not every drug of the class is meant.
`HRD negative` is matched in place of the negative BRCA results: sites then omit the courses with a BRCA alteration anyway. Where it stays context, the class is `off_target`.

**Cost.** Such a profile matches only patients with a recorded HRD result.

**Tests.** `TestAlternativeTargetFollowsFailureAndResistance` and `TestHRDNegativeProfileIsNotAnsweredFromPositivePatients`.
