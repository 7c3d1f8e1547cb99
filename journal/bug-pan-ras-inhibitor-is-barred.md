# A pan-RAS inhibitor was barred for KRAS G12D

Found by a model that read the rules. In pancreatic cancer with KRAS G12D, `kras_inhibitor` was `other_variant`, and a worse therapy led.

**Cause.** The class holds daraxonrasib, and its rule allows only G12C.

**Fix.** Variants at G12, G13 and Q61 are a further use in pancreatic adenocarcinoma, where news reports describe a positive phase 3 trial and expanded access. The row says that most drugs of the class do not target the variant.
Other cancer types keep the bar: there, such a course can be one for a second, G12C variant. Of 123 answers for such profiles, from synthetic networks and The Cancer Genome Atlas, one gained a suggestion and none changed its leader.

**Test.** `TestKRASInhibitorIsRankedForOtherVariantsInPancreaticCancer`.
