# Independent checks of the grammar and the method pages

## Corpora

The target was at least 95% of findings, cancer types and drugs read correctly, and none misread, on text chosen without sight of the grammar.
Every expected meaning is model-labelled and was fixed before its first run. Each text went through `POST /v1/interpretations` or
`/v1/interpretations/findings` of a local cluster with `all-drug-classes.txt`, so drugs are scored by class. The first corpus also went through `site check`.

| corpus | written | sources |
|---|---|---|
| first | from the user docs, before reading the code | OncoKB and CIViC names, TCGA study names, the FoundationOne CDx label, HemOnc, sample reports in public repositories |
| second | after reading the code and its tests | Foundation Medicine's disease names, Hartwig's lists of knowledge base terms, Lynch syndrome report texts, NCI and SEER drug lists |
| third | after the fixes for the second | ICD-10 and MeSH names; non-findings composed to provoke misreadings |

These are not random samples. Part of the texts are verbatim, among them nearly all cancer types of the second and third corpus. Most findings, and many
other names, were composed or recalled in those sources' style. A text without a finding or a single code is correct if it is refused or reported.

### First runs

| corpus | kind | texts | expected to give nothing | correct | refused | differs from its label | of those, misread |
|---|---|---|---|---|---|---|---|
| first | findings | 403 | 46 | 394 (97.8%) | 3 | 6 | 1 |
| first | cancer types | 129 | 7 | 127 (98.4%) | 2 | 0 | 0 |
| first | drugs | 159 | 0 | 152 (95.6%) | 4 | 3 | 0 |
| second | findings | 206 | 30 | 185 (89.8%) | 11 | 10 | 8 |
| second | cancer types | 101 | 4 | 69 (68.3%) | 31 | 1 | 1 |
| second | drugs | 71 | 3 | 68 (95.8%) | 3 | 0 | 0 |
| third | findings | 45 | 45 | 36 (80.0%) | 0 | 9 | 9 |
| third | cancer types | 44 | 11 | 27 (61.4%) | 16 | 1 | 1 |

The first corpus met 95% but had one misreading. The later ones missed the target, except for drugs. Names taken verbatim from one
vocabulary did far worse than recalled ones, so expect a new vocabulary to need mappings.

Ten differences were judged label errors after the run, and are not counted as correct above: the letter case of `EGFR:viii` (2), the
classes `nonv600` and `nong12c`, FGFR2 N550K renumbered as N549K, bleomycin listed beside the classes (3), and `MMR:deficient` beside a lost mismatch repair protein (2).

### Misreadings and their fixes

| text | was read as | now |
|---|---|---|
| `PTEN loss exons 2-9` | any PTEN alteration | `loss`, except in oncogenes |
| `EGFR mutation analysis`, `MGMT methylation status`, `EGFR mutation:` | the alteration | refused: a test without a result |
| `ALK (D5F3)`, `EGFR exon 18-21 sequencing`, `ER/PR/HER2` | altered genes | the same |
| `suspected EGFR mutation` | the alteration | "suspected" and "likely" are read only in phrases such as "likely pathogenic" |
| `MLH1-, MSH2+, MSH6+, PMS2-` | MLH1 and PMS2 not altered | refused: a lost stain or no mutation |
| `thymus carcinoma`, `Liver cell carcinoma` | the whole organ | THYC, HCC |
| `EGFR; ALK; ROS1: negative` (not from a corpus) | EGFR and ALK altered | those two are refused |

Most refused cancer types had one of two causes: an organ before one of its own types (`bone chordoma`), and ICD-10's "malignant neoplasm of" with a subsite.
The first is a rule now, and subsites are skipped. Reading "malignant neoplasm of colon" as COAD was tried and withdrawn: it assumes a histology,
and a FHIR export with that display imported without the mapping that it must ask for. The code is suggested instead. The other refusals needed words, names or notations.

### What remains

- `EGFR mutation by PCR`, `BRAF mutation NGS` and `ALK rearrangement FISH` are read as alterations. The same words name a test and state a finding. They are left out of the test.
- `EGFR;ALK;ROS1:negative` is the canonical form of two alterations and one negative result, and is read so.
- Refused: `TP53 R213X` (a stop, or any residue), `carbo/pem/pembro`, `liver cholangiocarcinoma`, `Carcinoma, Lobular` and `Endometrial Neoplasms`,
  and 11 ICD-10 names of the bowel.

`go test ./internal/method/profile -run IndependentCorpus` holds the texts, with the labels in canonical spelling. It guards against regressions and no longer estimates accuracy.

The residues of the four reference segments match public sequences, and EGFR exons 19 and 20 match OncoKB's ranges. The other exon ranges and the therapy rules have not been checked against a source.

## Method pages

The Python verifier was extended to version 2 from `docs/method.md` alone, and reproduced 1,000 answers of each version at its first run, for amd64 and
for arm64 under emulation. No correction of the pages was needed. `tools/check_tampering.py` shows that it rejects an answer with one changed value, and changed packets with a matching checksum.
