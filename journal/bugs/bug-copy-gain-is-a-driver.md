# A FHIR variant of unknown effect was a targetable driver

Found by the `web` tester, a model. A copy number gain of EGFR was sent as any EGFR alteration, and the EGFR inhibitor led. So were a loss of heterozygosity, a copy number of 2, the synonymous `c.2361G>A`, and variants of `Class 3` or `Tier-III`. A driver from over a year before the Condition's onset was left out without a review.

**Cause.** Whatever the reader did not understand fell back to the gene alone, which ranks as a driver, and that finding then outweighed the note about it.

**Fix.** Gains and losses have their own classes. A copy number without a class, and a base change without a consequence or classification, are no findings. A test of another property of a gene, such as its methylation, is read by the profile grammar. Neither an unspecified nor an incidental alteration outweighs an unread result, so CDS Hooks requests a review if a therapy depends on the gene. That includes a gain of ERBB2 or MET, since laboratories code amplifications so too.

The cost is more review cards, and that an export with only unannotated base changes loses them, with a note. The time cost was not measured.

**Tests.** `TestVariantWithoutAProteinChangeIsNotGuessed`, `TestSignificanceSpellings`, `TestWordsInATestNameApplyToItsValue`, `TestOnlyAVariantOfOpenEffectGivesAReviewCard`.
