# One grammar for findings

## Problem

The first release split a finding at its first space and looked the rest up in tables. The form split at commas first, so
`EGFR, ALK, ROS1: negative` became two altered genes. Imports stored any word with the syntax of a symbol (`PENDING`, `BRAFV600E`).
Each fix had been another special case ([report notation](report-notation.md)).

## Options

| question | chosen | rejected |
|---|---|---|
| Structure | A lexicon, a tokenizer that must consume every word, clauses, scope rules, then one interpreter per kind of result | Patterns per notation: one that matches a part ignores the negation beside it |
| Unknown word | The whole statement is an error | Keeping its other clauses: the word can be their negation |
| What is a gene | HGNC's 43,818 symbols and 19,530 other symbols, by binary search in 0.6 MB of embedded text | Syntax alone; all 40,887 unambiguous aliases of coding genes, which include `ALL`, `CML` and `YES` |
| Families | Criteria that members' findings match (`NTRK:fusion`) | Alternatives in a profile, which the guard and the index do not have |
| Codons and exons | Classes for oncogenes only; elsewhere the gene is matched, with a warning | A codon class for every gene: a third criterion per substitution, and pairs grow with the square |
| Frameshifts | One form per codon | The long form: `S1982fs*22` cannot then match a query for `S1982Rfs*22` |
| `negative` and `wildtype` | They match each other for genotyped genes | One canonical word: clients read both, and for stains they differ |
| `T790M not detected` | A non-alteration | `EGFR:wildtype`, which is false for nearly every patient who has that test |
| `GENE mutation` | The gene alone, but a class where amplification or fusion is the usual alteration | A class everywhere: a case that says only `KRAS` would not match |
| Cancer names | Unordered words after spelling rules | Edit distance, which suggested GBC for bladder cancer |

The rejected options were reasoned about, not built. The symbols are HGNC's table as the R package HGNChelper 0.8.15 distributes it.
Another symbol is kept if it names one protein-coding gene and has three letters and then a digit, or is a `CxORFn` or `CDn` name.
The reference segments, exon ranges, renumbered codons and therapy rules are model-written and have no clinical validation.

## What failed

The first parser passed most of its model-labelled corpus and still misread these, all now tests:

- `loss of MLH1 and PMS2 expression` gave an intact PMS2, because the last word looked like its own result.
- `HER2 ++` was positive, although it is the equivocal score 2+.
- `RET fusion (KIF5B)` and `EML4(NM_019063)-ALK` made the partner an altered gene.
- `EGFR, BRAF V600E, ALK: negative` left two genes altered.
- `cancer` was BLADDER: both words of its organ name "Urinary Tract" are ignored in names.
- The class `mutation` sorted before protein changes, and changed which of two rare variants the guard served first.

Random sequences of corpus words found four canonical forms that did not parse to themselves, such as `MET:exon14del`.
A first 20 seconds of byte-level fuzzing had found none, so both kinds of fuzz test are kept.
Both then found that a heading with nothing after it was dropped without a report. After that fix, ten minutes of each
(876,877 and 266,005 inputs) found no failing input.
