# Profile normalization

## Problem

Hospitals and clinicians spell one variant in many ways. A missed spelling splits the evidence for a rare variant, and a
wrong correction answers for another tumor. Imports run this code on tens of millions of findings.

## Decisions

- **A parser, not regular expressions.** `BenchmarkNormalizeBiomarker` on a loaded machine: 66 to 86 ns and no allocation
  for a canonical substitution, about 230 ns for a class, about 430 ns for a frameshift or three-letter code.
- **Ambiguity is an error.** `R213X` is a stop in old reports and any residue in new ones. `insALA` is one residue or
  three, so the code of the first residue decides. `LGG` has no OncoTree equivalent and gets suggestions; `GBM` has one.
- **`ER` is not `ESR1`.** HGNC lists it as an alias. Following that would make every ER-positive tumor match the criterion
  "any ESR1 alteration". `HER2` is `ERBB2`, because HER2-positive must fall under the target-gene rule.
- **The long frameshift form is kept**, and also matches the short form. Reducing both to `Y628fs` would have merged
  different frameshifts in a query that names one.
- **No codon criterion** such as `V600`. It would raise a substitution's criteria from 2 to 3, and the pairs of two
  substitutions that a site must index and guard from 4 to 9.
- **Unlisted genes** are accepted on import, where refusing would lose data, but in a query only if a catalog holds them.
  Otherwise `EGRF` would get "insufficient evidence" in place of a correction.

## Bugs found

- The built-in tree had gliomas and ependymal tumors under a parent that OncoTree does not have. A comparison of every
  built-in lineage with the published table found 8 wrong lineages and the extra code; it is now a test.
- The parser missed two older spellings in the TCGA files, `ELREA746del` and `3741_3741Q>QQ`.
- Line `-1` was read as line 1, because the code that removes the hyphen of `second-line` also removed the sign.
