# Clear findings were refused

Found by models that tested and repaired the findings grammar: `EGFR amplification` and `no EGFR mutation` as two biomarkers, `Pertinent negatives:` below `Fusions:`, and `EGFR L858R` below `Mutations and amplifications:`.

**Cause.** Separate texts were compared only in canonical form, where the denial is `wildtype`. A heading's kinds all applied to each item, until another kind.

**Fix.** A profile's texts share the rule that omits a denied mutation beside an amplification or fusion. An item with its own change or result needs to fit only one kind of its heading, and `Pertinent negatives:` ends a kind.

**Tests.** `TestDeniedMutationAgreesWithASeparateAmplification` and `testdata/findings.txt`.
