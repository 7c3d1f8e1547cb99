# A completion or correction dropped part of a text

Model testers took the only completion of `mCRPC`, and the only correction of `HRE2-positive breast cancer`, and lost the castration resistance and HER2. `pembrolizumb` was corrected to "platinum".

**Cause.** Both replaced the whole text by a code. A prior therapy was compared only with the classes, and without a near one all of them were offered.

**Fix.** A name that states more than a type is its own completion, and a complete one gets no other: the first attempt completed `mCRPC` to `nmCRPC`. An unknown symbol beside a result is corrected by a transposition or not at all.
Drugs are compared too, and only near names are offered.

**Test.** `TestCompletionKeepsWhatTheTextStates`, `TestCorrectionKeepsWhatTheTextStates` and `TestCompletionAndCorrectionKeepTheWholeDiagnosis`.
