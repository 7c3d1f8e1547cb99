# A card dropped a stated liver or brain metastasis

- **Found by** a model tester.
- **How it showed.** "Metastatic liver disease", "Liver/lymph node metastases", "Metastasis to brain primary colon" and "Brain metastases and no liver metastases" gave neither a qualifier nor a warning. "Brain metastases, primary lung" gave lung metastases.
- **Cause.** "Liver disease" is one phrase, a slash is no token, "primary" described only the word before it, and "and no" started no clause.
- **Fix.** `restoreOrgans`, `isPrimaryOrgan` and `startsClause` read these forms.
- **Test.** The cases from `metastatic disease` to `unknown primary` of `TestExcludingRecordIsSentOrGivesAWarning`.
- **Cost.** Imports now count these names as a spread too.
