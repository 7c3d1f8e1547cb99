# A result of another sample or method was read as a version

Found by the `imports` tester, a model. A negative plasma test removed a tissue EGFR L858R of 290 days earlier, because both Observations contained a Specimen with the id `specimen`.
With two ids, a preliminary HER2 3+ survived its correction. Results of two accession numbers, body sites or methods with one date replaced each other. An amended absent copy number variant removed L858R.
Packets lost courses, and cards ranked another therapy.

**Cause.** The id of a contained resource was compared outside its container. Without a reference, only the date and plasma identified a sample. A variant without a class was a result of the whole gene.

**Fix.** Two samples are the same, different or uncertain, by references, identifiers, dates and descriptions. Only the same sample, with no different method, replaces a result.
Two texts can describe one sample, so a correction with another text makes the earlier result unread, with a note and a review card. An absent copy number variant replaces only a copy number result.

**Cost.** A laboratory that rewords a specimen or method in a correction gets a review instead of the correction. The time and memory cost was not measured.

**Test.** `TestVersionsNeedOneSampleAndMethod`.
