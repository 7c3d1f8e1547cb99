# A test's finding was accepted unless a rule objected

**Found by** the chart testers and the fixer's differential comparison, all models.

**Symptom.** `HER2 IHC cytoplasmic: 3+` was HER2-positive, `EGFR mutations not detected: L858R` was L858R, and `MGMT gene promoter PCR: Detected` was an unspecified alteration.
`Yes` under the bare LOINC code of a HER2 ratio was positive. A value coded as positive held against its text `Negative` or `Positive, VUS`, and lost the variant in `L858R detected`.
`EGFR mutation absent: No` got no review card. `ALK1 IHC` was ignored, and a LOINC test named `EGFR Ex19Del` was any alteration of EGFR.

**Cause.** Each type of value had its own check of the name, and some had none. Of a value's codes and texts, only the first readable one was used.

**Fix.** Every result of a test passes one check in `name_check.go`. A word of the name or value that is not accounted for makes the result a note with unread genes.

**Tried and dropped.** A wider search for genes in names and values reported `Not met`, `Seen in ER` and `MMR serology`. More words for a spread made `Breast cancer without bone involvement` unclear.
Requiring a word such as "mutation" refused `EGFR gene analysis: Positive`.

**Cost.** An uncoded test with an unlisted word in its name, such as a laboratory's, now needs a review even if its value is `3+` or `L858R`.

**Later finds.** The corpus tester, a model, found `HER2 reflex to FISH: Yes` and `MSI testing: Yes` read as positive results. A yes or no now needs a name that states a result
if it names a procedure or only a method. `HER2 in DCIS: Positive` and a value with the opposite `interpretation` are reported too.

**Limits.** A LOINC code still accounts for other unlisted words beside a self-contained value, since laboratories add their own to most names. In a gene's test, any word with a digit counts as understood.
A negative test of a gene with an unlisted word is reported without a review card.

**Tests.** `TestUnknownWordInNameOrValueIsReported` and `TestNeutralWordsChangeNoResult` (seeded), `TestResultNeedsTheSupportOfNameAndValue`, `TestResultNeedsTheSupportOfItsInterpretation`.
