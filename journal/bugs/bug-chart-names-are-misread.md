# Names of metastases and tests were misread in charts

The `web` tester, a model, found three cases in CDS Hooks and FHIR imports.

- **A Condition such as "Liver and lung metastases" was ignored**, so the early stage was sent. The pattern allowed two words before a final "metastases". Now any name counts whose subject is a metastasis that is neither denied nor only suspected.
- **A mutation test or a negative plasma test replaced a positive marker**, because a marker's name matched by its prefix. A test of the gene's sequence is now a variant test, and a plasma test counts only if it is positive.
  A negative result at a PD-L1 threshold above 1 is unreadable, and a test of a wild type, an expression or a methylation is no alteration.
- **HER2 2+ with a negative hybridization was negative.** The stain had no finding, so nothing remembered its score. Within 30 days the pair is now low.

The time cost was not measured.

**Tests.** `TestMetastasisIsRecognizedByItsName`, `TestOtherAssayDoesNotReplaceAMarker`.
