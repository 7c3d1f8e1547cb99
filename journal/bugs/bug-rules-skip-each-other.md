# A therapy led whose target, variant or prerequisite the patient lacked

The `answer`, `followup`, `notation` and `clients` testers, all models, found its forms. An ALK inhibitor led for an ALK-negative tumor, a PARP inhibitor for
`BRCA1 wildtype` from BRCA2-altered patients, a BRAF V600 inhibitor for an exon 11 mutation, and an EGFR inhibitor for `EGFR amp` from patients who also had L858R.
`requires=BRCA` was never contradicted, a met `requires` disabled `variants`, and `EGFR C797X` had no resistance warning. In the other direction, HER2-low, PALB2
and salivary duct carcinoma lost therapies that are given for them.

**Cause.** The assessment was a list of early returns that compared gene names. It assumed that sites leave out target-altered patients unless an alteration is
matched, whereas any criterion in a target gene ends that rule. It took a negative result for an untested gene, and an exon without a range for any exon.

**Fix.** Each rule can only bar a therapy. The target rule asks two questions: can the counted patients have a targeted alteration, and can this patient?
Families are expanded to members, and rules have their own relation of findings to codons, exons and complements such as `nong12c`.
An untested target is no contradiction, but from method version 3 such a therapy needs half of the courses instead of a fifth: only then was it
the standard, and not the choice for an unrecorded alteration.

Leaving those courses out at the sites would keep more therapies ranked. It was rejected, because it changes packets, charges them again, and puts the rules into the
definition's digest. So the cost is in suggestions: a therapy is unranked for an untargeted variant even if its patients had no second one. No packet or format changes.

**Test.** `TestRulesHoldTogether`, `TestHeadlineRules`, `TestCodonOfAResistanceVariantIsWarnedAbout`.
