# A pan-RAS inhibitor was barred for KRAS G12D

Found by a model that read the rules. In pancreatic cancer with KRAS G12D, `kras_inhibitor` was `other_variant`, and a worse therapy led.

**Cause.** The class holds daraxonrasib, and its rule allows only G12C.

**Fix.** In pancreatic adenocarcinoma, where news reports describe a positive phase 3 trial and expanded access, variants at G12, G13 and Q61 leave the class `off_target`. A clearly worse therapy is then not suggested if a fifth of the patients received the class.

**Tried, and undone.** Ranking the class there. It then led on sotorasib courses of patients who also had G12C, since sites count those. A network that gives such a drug lists it by name.

**Test.** `TestKRASInhibitorIsNotReplacedByAWorseTherapyInPancreaticCancer`.
