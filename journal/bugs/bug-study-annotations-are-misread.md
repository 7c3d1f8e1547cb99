# A study's annotations and status codes were misread

Found by the `web` tester, a model. A call with `CLIN_SIG` `benign,risk_factor` or `conflicting_interpretations_of_pathogenicity,benign` counted as an alteration, and `HER2_STATUS` 1 as HER2-low. "Tumor with matched normal" was a normal sample, `ER_STATUS` `-` was dropped, and `NaN` refused a copy number file.

**Cause.** One pattern had to match the whole list of terms, and differed from the FHIR reader's. A status cell was read without its column.

**Fix.** Both readers classify each term with `mapping.ClassifySignificance`, which passes other words to the profile grammar. In a list of submissions, pathogenic outranks benign, then drug response, then uncertain; terms about other traits do not count. A status is read after all files: 1 is a score only if the column has a 3, `-` is negative only if it has a `+`, and an amplification overrules a negative HER2 status, as in FHIR. A column of only the scores 0 to 2 loses its 1, with a note. The time cost was not measured.

**Tests.** `TestStudyCallFollowsAllItsTerms`, `TestStudyStatusIsReadWithItsColumn`, `TestControlOfATumorSampleDoesNotMakeItNormal`.
