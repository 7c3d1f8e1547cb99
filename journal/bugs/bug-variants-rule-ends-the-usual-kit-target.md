# A variants rule ended the usual target of GIST and mastocytosis

Found by the `answers` tester, a model, on local clusters. With `avapritinib KIT variants=KIT:D816V`, a query for systemic mastocytosis got cladribine (35% responses), and avapritinib (80%) had no row. GIST did the same with a rule for KIT exons 11 and 9.

**Cause.** [The table of usual targets](bug-usual-target-presumed-wrongly.md) had no variant for these two types, so no rule allowed the usual one.

**Fix.** It lists D816V and exon 11 (model-labelled). A therapy whose rule allows that variant is treated like one without a rule. It therefore also keeps its rank in GIST with another matched driver.

**Test.** `TestVariantsRuleWithTheUsualKITVariantKeepsTheUsualTarget`.
