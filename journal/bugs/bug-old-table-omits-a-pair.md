# After the upgrade, an offline site had the bound 0 for a gene with its stain

**Found by** the `site` tester, a model. Two sites imported 600 patients each with af72ff6, were upgraded, and went offline. A query for `EGFR` with `EGFR IHC 3+` then got a suggestion
from three small sites, with an evidence coverage of 1. With both sites online it got none.

**Cause.** A bound table holds only canonical profiles, and an absent profile has the bound 0. In af72ff6 a stain implied its gene, so that pair was not canonical. It now is, and the definition's digest is unchanged,
so coordinators still use the old table. `KIT:X550_splice` with `KIT:truncating` is of the same kind.

**Fix.** A pair in which one biomarker implied the other under the grammar of af72ff6 gets the coarse bound. A catalog does not name its release, so this applies to new tables too. No format changed.

**Cost.** Those pairs escalate more often while a site is missing. That was not measured.

**Test.** `TestPairThatFormat3OmittedGetsTheCoarseBound`.
