# An unchanged import charged packets with a targeted EGFR or BRAF course again

The `site` tester, a model, found this regression of [the second-variant rule](bug-results-of-an-unstated-target.md). After the upgrade, an import of the same export counted each patient with L858R and an EGFR inhibitor as corrected.
At a synthetic site of 8,000 patients, 94 of 510 packets got a new id and were charged again.

**Cause.** The bit that leaves a course out for an exon 20 insertion or BRAF fusion was in the row's fingerprint, and every course with a targeted variant had it.

**Fix.** A course has the bit only if it also meets such a criterion. No other course can match a profile that the bit concerns, so all matches stay the same.

The bit has since [left the fingerprint](bug-stain-charges-packets-again.md), so a patient with both variants changes only the packets that they leave. Build time was not measured.

**Test.** `TestSecondTargetRuleChangesOnlyMatchesWithBothVariants`.
