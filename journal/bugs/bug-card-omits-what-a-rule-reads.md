# A card suggested another therapy than the same results as text

- **Found by** a model tester.
- **How it showed.** A triple-negative chart was matched on no biomarker. A CPS of 2 got pembrolizumab, and "T790M not detected" got osimertinib. Tests named `dMMR`, `EGFRm` or "Claudin 18.2 IHC" were skipped without a note, in imports too.
- **Cause.** Every normal result was context. The reader kept the grammar's findings and dropped its qualifiers. It recognized a test only by a gene's symbol.
- **Fix.** A result that defines a subtype is matched. The qualifiers that a rule reads are sent while their result holds. A name without a symbol goes to the grammar, and counts if that finds a driver or a stained marker.
  A negative T790M test before all treatment is not sent, because the mutation arises later.
- **Not fixed.** An absent variant in a genomic variant Observation gives no qualifier. Names that the grammar does not read alone, such as `T790M` and `HercepTest`, are still skipped.
- **Test.** `TestCardSendsWhatARuleReadsOfAResult`.
- **Cost.** Breast cancer cards now match HER2-negative patients, so they have fewer cases.
