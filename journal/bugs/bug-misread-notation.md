# The grammar accepted what it had not read

**Found by** the `notation` tester, a model, with 170 texts of 22 kinds. `No EGFR mutation`, a line break and `or ALK rearrangement` gave an ALK fusion. `MSI-H/dMMR not detected` was MSI-high, `HER2 staining 0%` HER2-positive, and `BRCA2 mutation, not biallelic` wildtype.
The `web` tester, a model, found that `HER2 3+; HER2 negative` matched both.

**Cause.** Six corpora had been repaired case by case, and each left the same defaults: words such as "tumor" and "somatic" were deleted, so their "no" moved to the gene; a denial ended at any separator;
a gene that was left over was an alteration; and a number beside an alteration was only checked for being above zero.

**Fix.** The defaults are reversed.

- Only function words are filler. A word for a specimen or an attribute is a qualifier that must not be the object of a result (`qualifier.go`).
- An unread statement is still scanned to its end, so its denials are known. A `scope` records what a heading, a leading denial or unread text could cover, and there an alteration needs its own verdict. The result in a name, such as "MSI-H" or "amplified", is none (`scope.go`, `checkListScopes`).
- A result under a heading that names a test or an alteration is read with and without it, and refused if the readings differ.
- A line break is read both as a space and as a separator. If the readings differ, both lines are refused.
- Each number must support its finding (`measurement.go`). A negative stain, hybridization, germline or plasma test says nothing about the tumor's sequence.
- Contradictions are refused within a text, within a profile and against the cancer type (`contradiction.go`).
- Names keep their minus signs, and a modifier ends a finding and is no longer cut out of it. Prior therapies refuse abbreviations that spell a drug. A line is not a count (`2 lines of therapy`), and a footnote mark is no digit (both from the `clients` tester, a model).

**What failed.** The first version passed the reported texts and failed all four new property tests, on headings below headings, plural verbs and adjectives at a line's end.
About 900 further model-labelled texts and random pairs of complete items showed more misreadings, also of the earlier grammar: `ER (90%) PR (0%)` gave PR the number of ER, `mutant TP53, MLH1 loss` was a loss of TP53, and `MLH1 aberrant expression` was retained.
Refusing every substitution beyond a protein's end, and every `GENE:`, would have changed stored findings and the TCGA files, so both apply only to report text.

**Cost.** More texts are refused: `No EGFR mutation; ALK fusion` and `EGFR L858R; see report` now need "detected". A query cannot ask for `GB` with an IDH mutation, although older records have that pair; `DIFG` finds them.
A text with line breaks is parsed about twice. `normalizationVersion` is unchanged, because every canonical form still means itself; a site's counts change at its next import.

**Tests.** The seeded properties of `scope_test.go`, the last sections of `testdata/findings.txt` and `testdata/cancer_types.txt`, and `diagnosis_test.go`.
