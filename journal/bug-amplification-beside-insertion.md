# A matched amplification defeats the rules for EGFR exon 20 insertions

Open; no fix was tried. Found by the `method` tester, a model, on a local cluster. For `EGFR:exon20ins` with `EGFR:amp`, amivantamab at 70% was `other_variant`, and a taxane at 35% had a clear lead. A BRAF fusion with an amplification was unranked too.
For `EGFR:A767_V769dup` with `EGFR:amp`, the class had a clear lead from patients who all also had L858R. Without the amplification both answers were right.

**Cause.** `assessTargets` judges only the first untargeted criterion, so the sort order of the variants decides. `getNamedTherapies` treats the amplification as naming a targeted variant,
so sites count the courses that a second variant explains.

**Tests.** `TestKnownIssueAmplificationUnranksInsertionTherapy` and `TestKnownIssueAmplificationCountsSecondTargets`.
