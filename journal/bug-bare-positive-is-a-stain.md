# A mutation written as `positive` is read as a stain (open)

**Found by** the blind corpus tester, a model.

**Symptom.** Courses with `TP53 positive` or `Positive for KRAS and TP53` count for no TP53 query, and the import has no note.

**Cause.** Since a stain no longer matches its gene, `positive` without a method is a stain for every gene outside the list of unstained genes.

**Fix.** In part: plasma, germline, an allele frequency and an NGS heading now make it an alteration. The bare text is ambiguous, so the import should report
it. That was not attempted.

**Test.** `TestKnownIssueBarePositiveIsAStain` in `internal/method/profile`.
