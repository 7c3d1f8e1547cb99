# A base change was ignored beside any protein change

**Found by** the grammar's own audit, by a model.

**Symptom.** `KRAS c.35G>A (p.G12C)` was G12C, although that base change is G12D, and `TP53 c.743G>A, R175H` lost its first variant. Neither had a note.

**Cause.** A protein change was taken to describe every DNA change in its clause.

**Fix.** A single base change must lie in the codon of a protein change, within one codon for the older numbering of histones, and a known hotspot must give that change. BRCA1 and BRCA2 are exempt,
because reports still use BIC's positions. Other DNA changes are not checked, since alignment can move them.

The same audit found that `HER2 negative (IHC equivocal, FISH not amplified)` was negative, whereas it is low with `IHC 2+`. Both are now low.

**Cost.** A report that mixes the positions of two transcripts is refused.

**Test.** The last cases, and those of `ERBB2:low`, in `testdata/findings.txt`.

The corpus tester, a model, found that this fix refused `BRAF V600K (c.1798G>A, c.1799T>A)`, because it translated each base alone. Base changes that share a codon are now checked only for their position.
