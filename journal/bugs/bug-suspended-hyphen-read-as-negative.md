# A suspended hyphen was read as a negative result

**Found by** the corpus tester, a model. Of its 585 blind texts, 339 were read correctly and 241 refused. The 4 misread ones and 1 doubtful one were all of this kind. The corpus before it had 511 texts: 306 correct, 199 refused and 6 misread.

**Symptom.** `ER- and PR-positive` was ER-negative, and `KRAS- and STK11-mutant` KRAS-negative, without an error.

**Cause.** A hyphen after a gene was always a minus sign.

**Fix.** The statement is refused if the hyphenated word of the list's last gene is also an alteration of a gene with such a hyphen.
Both readings occur, so neither is chosen. `ER-/PR-/HER2-low`, `ER-/HER2-amplified` and `ER- and PR-negative` are read as before.

**Cost.** `ER-/PR-/HER2-positive` is refused; `ER-/PR-/HER2+` is not.

**Test.** `TestParseFindingsReadsTheCorpus`.
