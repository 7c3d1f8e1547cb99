# A duplicate hid the holder of the rare cases

**Found by** the `answer`, `record` and `followup` testers, all models. Two sites shared 95% of their records, and only one had the 200 patients of a
rare profile. The answer suggested another therapy at coverage 1, without a flag, if that site was late or offline while the other abstained, or if the
other sent 4 patients and came first by name. In a chain of overlapping sites, the two ends counted once although they shared no patient.

**Cause.** Duplicates were connected components, one member stood for the whole component, ties went by name, and the others' bounds became 0.
Similar totals say nothing about a profile that is a small part of them.

**Fix.** The roster keeps pairs. The largest packet counts first, and a site stands only for its own duplicates. Each of those keeps as its bound what the
counted packet does not cover, by therapy and outcome if it sent a packet. Method version 3 adds that bound to the unheard patients. An unheard site of which
under half is covered stays missing with its whole bound, so that the answer gives its reason and offers a retry.

A bound is rounded up by as much as a quarter, so an offline exact copy then lowered the coverage, and the `answers` tester, a model, saw 1 of 24 queries escalate. Equal bounds or equal sketches do not prove
equal patients. Each sketch therefore ends with 8 bytes of a keyed digest of all records, with their variants. If two digests are equal, the rounding of the missing copy's bound counts as 0.

**Cost.** 8 more bytes in a registration. Copies whose small packets differ can
escalate without a fault, which was not measured. Until a network's version is 3, the choice of site is the new one, but a duplicate's remaining bound is ignored.

**Still open.** Equal counts do not show that two packets have the same patients, so the coverage can be too high (`TestKnownIssueDuplicatesWithOtherPatientsAndEqualCounts`).
No rule at a coordinator can fix that. Two near copies that hold the same 66 patients of a profile send the same bytes as two that each hold their own 66 with equal results. The first pair must count once
at coverage 1, and the second must not. Patient ids cannot separate them, because copies may assign their own. A digest of each packet's records would separate those that differ in other findings.
But every site has the key, and could enumerate the records of a packet of 3 patients, whereas a packet must hold only counts.

**Tests.** `TestSiteStandsOnlyForWhatItCovers`, `TestChainOfOverlappingSitesHasOnlyDirectDuplicates`, `TestMissingExactCopyKeepsTheCoverage`, `TestOnlyEqualRecordsAreExactCopies` and `TestStoppedExactCopyKeepsTheCoverage`.
