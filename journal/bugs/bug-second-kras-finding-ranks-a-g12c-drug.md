# A second KRAS finding ranked a G12C drug for G12D

Found by the `answers` tester, a model, on local clusters. In pancreatic cancer with `KRAS G12D; KRAS A146T`, or with a KRAS amplification and G12D in the context, `kras_inhibitor` led on sotorasib courses of patients who also had G12C.

**Cause.** `assessUntargetedCriterion` tested only the first untargeted criterion for [the further use](bug-pan-ras-inhibitor-is-barred.md). G12D as another finding then counted as a target, which made the class `eligible`.

**Fix.** It tests every finding, so the class is `off_target`, as with G12D alone.

**Test.** `TestKRASInhibitorIsNotReplacedByAWorseTherapyInPancreaticCancer`.
