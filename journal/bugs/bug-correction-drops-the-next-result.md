# A correction dropped the next entry's negative result

**Found by** the `web` tester, a model.

**Symptom.** The entries `EGRF` and `not detected`, and then the suggestion EGFR, asked for any EGFR alteration.

**Cause.** The second entry was read while the first had no gene, and never again.

**Fix.** After an entry is corrected or retried, the entries after it are read again in order. One is replaced only if it now joins another. Equal results without a gene stay separate items.

**Cost.** A correction repeats the requests of the later entries.

**Test.** `TestCorrectedEntryTakesTheNextResult`.
