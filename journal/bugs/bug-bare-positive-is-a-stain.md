# A mutation written as `positive` was read as a stain

**Found by** the blind corpus tester, a model.

**Symptom.** Courses with `TP53 positive` or `Positive for KRAS and TP53` counted for no TP53 query, and the import had no note.

**Cause.** Since a stain no longer matches its gene, `positive` without a method was a stain for every gene outside the list of unstained genes.

**Fix.** The default is reversed for the vocabulary's cancer genes: the text is refused unless it, or its heading, names a stain, a score, a protein (`p53`, `c-MET`, `HER3`) or a DNA test.
Symbols that are the name of a diagnostic stain (AR, BCL2, GATA3), and genes outside the cancer genes (CD34), remain stains. A gap in that list now gives a refusal, not a wrong reading.
The canonical `TP53:positive` must mean itself, because stored findings and saved profiles are read again, so a case file with it gets a note.

**Cost.** `KIT positive` and `MET positive` need a method. An import drops a course whose therapy targets that gene, with a reason, as for any unread finding.

**Tests.** `TestPositiveResultWithoutAMethodIsRefusedIfItCanBeAMutation`, `TestPositiveResultThatCanBeAMutationIsReported`.

The corpus tester, a model, also found the reverse. `BRAF IHC positive` was an expression, although the usual antibody binds only V600E, and `NGS: KRAS G12C; TTF-1 positive` made the stain an alteration.
Both are refused (`TestPositiveResultIsReadByItsTest`).
