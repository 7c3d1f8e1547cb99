# "No mutation" excluded a fusion

**Found by** the second `notation` tester, a model. `RET mutation negative; KIF5B-RET fusion` was refused as a contradiction, and an import lost the driver.
For `No ALK mutation; ALK fusion` it stored only the wildtype. `ALK mutation negative` alone matched `ALK:negative`.

**Cause.** The denial of any mutation was `wildtype`, which for a driver means the same as `negative` and so excludes every alteration.

**Fix.** For ALK, RET, ROS1, NRG1, FGFR2, FGFR3 and the NTRK genes, whose usual alteration is a fusion, it is an absent call. So it is for MET, HER2, FGFR1 and FGFR4, where `wildtype` unranked the therapy for an amplification. Beside a fusion or a copy number change of the same driver it is accepted and gives no finding.
A denial does not continue into a structural change of its own gene.

**Cost.** `No mutations in EGFR, KRAS or ALK` no longer gives `ALK:wildtype`: a query is refused, and an import reports ALK. Two corpus entries expected the old reading and were changed.

**Tests.** `TestDeniedMutationKeepsAFusionOrAmplification` and `testdata/findings.txt`.
