# A result of another sample or method was read as a version

Found by the `imports` tester, a model. A negative plasma test removed a tissue EGFR L858R of 290 days earlier, because both Observations contained a Specimen with the id `specimen`.
With two ids, a preliminary HER2 3+ survived its correction. Results of two accession numbers, body sites or methods with one date replaced each other. An amended absent copy number variant removed L858R.
Packets lost courses, and cards ranked another therapy.

**Cause.** The id of a contained resource was compared outside its container. Without a reference, only the date and plasma identified a sample. A variant without a class was a result of the whole gene.

**Fix.** Two samples are the same, different or uncertain, by references, identifiers, dates and descriptions. Only the same sample, with no different method, replaces a result.
Two texts can describe one sample, so a correction with another text makes the earlier result unread, with a note and a review card. An absent copy number variant replaces only a copy number result.

**Cost.** A laboratory that rewords a specimen or method in a correction gets a review instead of the correction. The time and memory cost was not measured.

**Regression.** The same tester found that HER2 2+, corrected to 0 with a reworded method, gave both low and negative beside a negative hybridization, and that a final 0 replaced a final 3+ of another contained Specimen.
Also, a preliminary L858R survived a correction with its accession and another identifier, and a final 3+ survived its reissue as 2+.
The score 2+ is no finding, so the checks for conflicts skipped it, and the other results of a workup counted although they depended on the conflict.
All four are uncertain now, by the invariant of `markUncertain`. No new reading was chosen, since each such choice had caused a regression.
A score 2+ beside another score of its date, without an order, still yields to that score, and has only its own note.

**Open.** A final negative reissue with a reworded method keeps a variant (`TestKnownIssueReissueWithRewordedMethodKeepsItsVariant`). No fix was tried: only free text distinguishes it from a second assay.

**Test.** `TestVersionsNeedOneSampleAndMethod`, `TestConflictLeavesTheMarkerUncertain`, `TestRandomResultsNeverDisagreeSilently`.
