# Some FHIR results bypassed the check of their words

Found by the imports fixer, a model, by reading the code. Four paths accepted words that nothing had understood:

- A variant Observation was read from its first readable code. "Present (VUS)", the code Present with the text "Absent", and a variant named "Positive control" all counted.
- Any word with a digit was taken for notation, so "EGFR mutation QC1" and "Detected 0%" were alterations.
- A negative value was harmless by default, so "PTEN retention: Negative" got no review card.
- A LOINC code excused every unlisted word in silence, as in "HER2 cytoplasmic staining".

Variants now pass the value check of other tests. A word with a digit must match `notationWordPattern`, and a score must fit its result. A negative value beside an unlisted word needs a review,
unless the name is that of an alteration's test. A code no longer excuses a word for another subject or property, and any other unlisted word gets a note.
The year of a guideline, as in "HER2 status (ASCO/CAP 2018)", had stopped a CDS Hooks query, and is neutral again.

**Open:** a test with the wrong code still counts if no listed word says so. Leaving out every coded test with an unlisted word would drop each result
of a hospital that puts its laboratory's name there, and no rule tells that name from a qualifier.

Tests: `TestVariantNeedsTheSupportOfNameValueAndInterpretation`, `TestResultNeedsTheSupportOfNameAndValue`, `TestKnownIssueMiscodedTestCounts`.
