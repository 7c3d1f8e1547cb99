# Checking method version 5 with a second implementation

A model that had not read the Go code of method 5 extended the Python verifier from the three pages of differences. The package `version4` serves both methods.
A step that method 5 replaces is a subclass or a function with the version in its name, which one table selects.

## The calculation

The first run reproduced all 1,000 generated answers of method 4, and 999 of the 1,000 of method 5. Only then was the Go code read, to explain the last one.

| gap in the specification | correction |
|---|---|
| Refit did not say that the terms of the noisy packets stay when a completion makes a further therapy `used`. [The verifier had read it otherwise since method 4](bugs/bug-verifier-refit-noise.md) | one sentence in `method-4-missing-sites.md` |
| `fix` had no range, and the overlaps of an extreme valid packet take a term of the virtual stratum beyond 64 bits. No generated answer does so, but `TestFrozenArithmetic` differed on arm64. A limit on the term of `SP` alone still left differences | `bounded` in `method-5-posterior.md`, in both implementations |

The first guess was a difference in the selection of small rows, because the deciding set had a probability of 0.953. Printing the rates of each refit in both programs showed that the fits already differed.

Both verifiers also reproduced 140 answers of a local cluster of 12 synthetic sites: 18 suggestions, and 60 escalations with a missing site. Branch coverage of the Python code was not measured.

`oncopool verify` rejected the generated answers of methods 4 and 5, because it now reads `rules_version`, and theirs was `generated`.
`--write-documents` now writes the version of a network with an unknown definition. The records behind the frozen digests keep the old text.

## Valid documents

This part is not independent: the specification did not list the members' types or the known reasons, so they come from the Go code.
A temporary program changed one value of a small generated document, and let each implementation compute the answer or reject the document.
In the first 19,000 alterations, 317 verdicts differed. These causes were all missing from the specification:

| alteration | `oncopool verify` | Python | now |
|---|---|---|---|
| a note for a therapy without a row | rejected | accepted | both reject |
| an included site's `imported_at` after the year 9999 | rejected | accepted | both reject |
| an unknown `endpoint` | accepted, with an empty note | rejected | both reject |
| a `rules_version` with a malformed digest | accepted, as `not checked` | rejected | both reject |
| a time in the year 0 | accepted | rejected | both reject |
| an empty standing | an unranked row with `rank` | one with `reason` | both reject |
| a missing site with the reason `withheld` | accepted | rejected | both accept |
| a missing site with the reason `endpoint_not_recorded` | no abstention | an abstention | no abstention |

The year 0 showed in a second run of 16,000, as its only cause. Both now also reject a repeated therapy name, because a row names its therapy. A last run of 5,500 found no difference.

## Not done

The Python verifier takes the standings as inputs. To recompute them it would need a second implementation of the clinical rules, the drug dictionary and OncoTree, and no specification defines those byte for byte.
So it accepts standings that `oncopool verify` rejects, and a `rules_version` that is newer than that program's.
