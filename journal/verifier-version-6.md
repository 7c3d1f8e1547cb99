# Checking method version 6 with a second implementation

A model that had not read the Go code of method 6 wrote the package `version6` of the Python verifier from the three pages of the specification and one sample pair of documents.
It shares `log`, the variate, the site lists and the checks of a packet's counts with the earlier versions.

## The calculation

The first run reproduced all 1,000 answers of `DrawConsultation`. No sentence about the calculation needed a correction. Only then was the Go parser read.

That sample was weak and large: it has no partners and no exclusions, and its standings come from six patients. So `--write-documents` has its own generator for method 6,
with at most 30 sites, drawn standings, every section of a packet, and success rates that the strata share.

| sample | answers | suggestions | reproduced |
|---|---|---|---|
| `DrawConsultation`, 99 MB | 1,000 | 64 | all |
| `--write-documents` | 1,000 | 136 | all |
| its generator with seed 2 | 6,000 | 765 | all |
| a local cluster of 8 synthetic sites | 197 | at least 6 | all |

Of the cluster's answers, 96 have a missing site, and at least 23 a curve from life tables.
The 6,000 answers execute every line of the Python calculation but one, which omits a curve whose follow-up ends early.
The 1,000 of the CI miss three more: a suggestion with a companion, a blocked companion in the headline, and a leader that replaces an avoidable one. None of them is tentative.
An answer shows the fits only through thresholds and orders, so this does not show that both programs have the same last bit of each estimate.
The warning `counts_refused` was added after these measurements, and is not independent: one model wrote it in both languages.

## Valid documents

This part is not independent, because the specification did not say which documents are valid. It now has that section.

| disagreement | wrong | correction |
|---|---|---|
| `oncopool verify` accepted an unknown endpoint, and `decision_inputs` whose endpoint, `has_stage`, `has_cancer_type`, `has_findings`, `regimen_level` or drugs contradict the profiles | Go | the parser compares them |
| It accepted an empty standing, and `null` for some lists | Go | both reject |
| A withheld bound is "4, 8 or 10", and the parser accepts 3 to 10 | the specification | 3 to 10, as in method 4 |
| `std_error` keeps its trailing zeros, against the general rule for numbers | the specification | one sentence |
| The order of a profile's members, which differs from method 5, and the rules of a life table were stated nowhere | the specification | `version6/layout.py`, and the new section |

`check_tampering.py` found the unknown endpoint, and the others come from reading the parser. The first row mattered: only the check of the clinical rules compared those inputs with the profile,
and a forger can skip that check by naming another definition in `rules_version`. An answer decided without a stage could then show a profile with one, and `verify` said `not checked` only of the standings.

After the correction, a temporary program changed or deleted one random value of a small document, and computed the answer that follows. The verifiers agreed on all 1,678 alterations, of which 669 were valid.
