# Clinical text and confirmations refused a board list

**Found by** the second page tester, a model. Regressions of 911ba45 and f08d070.

**Symptom.** `adenocarcinoma, p40 negative` under Pathology, or `Positive by PCR` under Result, refused the whole list.

**Cause.** A negative word counted anywhere under an unknown heading, and a confirmation could have few suffixes.

**Fix.** Under Pathology, Radiology, Background, Subtype and IHC, it counts only if the text starts with it, shares a word with the findings or names a molecular test.
Family history and hepatitis are other subjects. A confirmation can have a method, an allele fraction or a classification after it.

**Open.** Each repair would weaken a guard against a wrong answer or a sent identifier.

- `TestKnownIssueOrdinaryListIsRefused`: a word under an unknown heading beside a gene alone. A cancer type merged over patients with their own `Study ID` is refused too.
- `TestKnownIssueNucleotideRangeIsWithheld`: `del2235-2249` has the form of a record number. An exemption was tried and gave [a wrong profile](bug-bases-read-as-codons.md). The grammar now refuses that text too, so only the message differs.

**Test.** `TestClinicalTextAndConfirmationsDoNotRefuseAList`.
