# Some FHIR results bypassed the check of their words

Found by the imports fixer, a model, by reading the code. Four paths accepted words that nothing had understood:

- A variant Observation was read from its first readable code. "Present (VUS)", the code Present with the text "Absent", and a variant named "Positive control" all counted.
- Any word with a digit was taken for notation, so "EGFR mutation QC1" and "Detected 0%" were alterations.
- A negative value was harmless by default, so "PTEN retention: Negative" got no review card.
- A LOINC code excused every unlisted word in silence, as in "HER2 cytoplasmic staining".

The first fix accepted only listed words on all four paths. The imports tester, a model, showed that this dropped ordinary results ("GIST panel", "GRCh37", a translated "Present"),
and that a rejected correction no longer retracted its variant. So a variant is now left out only if its name, value or interpretation contradicts its result, and it then still replaces an earlier version.
A word with a digit is notation unless it labels a control or a polymorphism, and a score must fit its result. A negative value beside a word for a normal state needs a review.
A code no longer excuses another subject or property, and any other unlisted word gets a note. A panel passes its subject to its components, and a test of another tissue replaces no result.
The year of a guideline, as in "HER2 status (ASCO/CAP 2018)", had stopped a CDS Hooks query, and is neutral again.
The core tester, a model, added that DCIS can be stated only by the specimen or body site, and that the interpretation codes for equivocal and non-reactive were ignored. Both are read now.
The next imports tester, a model, found those rules too wide ("tumor with adjacent normal", "panel with internal controls"). A specimen or panel now counts as another tissue only if it names no invasive tumor.
A later "MSI testing: Yes" still makes the marker unknown, on purpose: it can be a newer result.

The `imports` tester, a model, found two more patterns too wide. "Lung cancer, no invasion of pleura" was benign tissue. A denied invasion of one structure now says nothing of the specimen,
which also stops "DCIS, no stromal invasion" from counting as invasive. "HER2 run with positive control tissue" was the tumor's result, because "with positive control" was removed from the middle of its phrase.
The remark must now end its phrase, and is not removed from the name of a control run.
A variant of an "NGS panel with clonal hematopoiesis filtering" was left out. A last remark on what a panel filters or excludes is now ignored; any other such mention can describe the variant, and leaves it out.

**Open:** a test with the wrong code still counts if no listed word says so. Leaving out every coded test with an unlisted word would drop each result
of a hospital that puts its laboratory's name there, and no rule tells that name from a qualifier.

Tests: `TestDeniedLocalInvasionDoesNotClassifyASpecimen`, `TestResultReplacesOnlyItsKindOfSpecimenAndTest`, `TestUnreadResultReplacesOnlyAResultOfItsSubject`, `TestVariantNeedsTheSupportOfNameValueAndInterpretation`, `TestResultNeedsTheSupportOfNameAndValue`, `TestKnownIssueMiscodedTestCounts`.

The `imports` tester, a model, found that an unlisted word after "with controls", as in `EGFR mutation PCR with internal control for exons 18-21`, made the result a description of the test.
Its course counted without the finding, and the card asked for no review. Exons, a method or a clone now end the remark. After any other word, except a control's tissue or sample, the result is unread (`TestResultWithControlsIsReadOrMarkedUnread`).
