# A matched amplification defeated the rules for EGFR exon 20 insertions

Found by the `method` tester, a model, on a local cluster. For `EGFR:exon20ins` with `EGFR:amp`, amivantamab at 70% was `other_variant`, and a taxane at 35% had a clear lead. A BRAF fusion with an amplification was unranked too.
For `EGFR:A767_V769dup` with `EGFR:amp`, the class had a clear lead from patients who all also had L858R. Without the amplification both answers were right.

**Cause.** `assessTargets` judged only the first untargeted criterion, so the sort order of the variants decided. `getNamedTherapies` treated the amplification as naming a targeted variant,
so sites counted the courses that a second variant explains.

**Fix.** Among untargeted findings, a partly targeted one decides. A course with both a partly and a fully targeted variant counts only if a criterion can be a targeted variant,
which an amplification, a stain or a normal result cannot. The cost is that such a course no longer counts for the amplification alone either. A site applies it at its next import.

**Tests.** `TestAmplificationDoesNotUnrankTheTherapyOfAnInsertion`, `TestCourseWithASecondTargetedVariantDoesNotCount` and `TestRulesHoldTogether`.
