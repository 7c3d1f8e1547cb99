# Clinical text and confirmations refused a board list

**Found by** the second page tester, a model. Regressions of 911ba45 and f08d070.

**Symptom.** `adenocarcinoma, p40 negative` under Pathology, or `Positive by PCR` under Result, refused the whole list.

**Cause.** A negative word counted anywhere under an unknown heading, and a confirmation could have few suffixes.

**Fix.** Under Pathology, Radiology, Background, Subtype and IHC, it counts only if the text starts with it, shares a word with the findings or names a molecular test.
Family history and hepatitis are other subjects. A confirmation can have a method, an allele fraction or a classification after it.

**Open.** Each repair would weaken a guard against a wrong answer or a sent identifier.

- `TestKnownIssueOrdinaryListIsRefused`: a word under an unknown heading beside a gene alone. A cancer type merged over patients with their own `Study ID` is refused too.
- `TestKnownIssueNucleotideRangeIsWithheld`: `del2235-2249` has the form of a record number. An exemption would replace the refusal by a wrong profile:
  the grammar read 4 of 4 such deletions as written, without an error. `EGFR del2235-2249` becomes `2235_2249del`, whereas `c.2235_2249del` is `E746_A750del`.

**Test.** `TestClinicalTextAndConfirmationsDoNotRefuseAList`.
