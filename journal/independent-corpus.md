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

- `EGFR;ALK;ROS1:negative` is the canonical form of two alterations and one negative result, and is read so.
- Refused: `TP53 R213X` (a stop, or any residue), `carbo/pem/pembro`, `liver cholangiocarcinoma`, `Carcinoma, Lobular` and `Endometrial Neoplasms`,
  and 11 ICD-10 names of the bowel.

`go test ./internal/method/profile -run IndependentCorpus` holds the texts, with the labels in canonical spelling. It guards against regressions and no longer estimates accuracy.

The residues of the four reference segments match public sequences, and EGFR exons 19 and 20 match OncoKB's ranges.

## Verbatim corpora

Two more corpora have only verbatim texts, with gene and variant columns joined by a space. Their meanings are model-labelled, some with two accepted
readings, and were fixed before the first run. They went through the same API, with the default therapies. A drug is correct if it resolves like its generic name.

| corpus | findings | cancer types | drugs |
|---|---|---|---|
| fourth, before reading the code | even CIViC ids at the start of two tables; OncoKB's level 1 and R1 alterations; 2 of CGI | rows 1, 4, 7... of CIViC's diseases | the distinct therapies of OncoKB; 5 of CGI |
| fifth, after the fixes | later parts of the two tables: even ids of one, the last rows of the other | rows 2, 5, 8... | two lists of research compounds, since no second therapy table was found |

The sources are CIViC's variants in GenomicMedLab/variation-normalizer-manuscript, its diseases in ETH-NEXUS/civicutils, OncoKB 1.23's actionable variants,
CGI's biomarkers, NCI drug names in ayadlin/Capstone and a public drug screen's panels. No laboratory report is included, and about half of the findings are
plain substitutions. The whole disease list had been seen before the fixes, so the fifth corpus overstates the accuracy for cancer types.

| first run | texts | of those, rightly refused | correct | refused | misread |
|---|---|---|---|---|---|
| fourth, findings | 338 | 14 | 330 (97.6%) | 7 | 1 |
| fourth, cancer types | 121 | 36 | 101 (83.5%) | 17 | 2, and 1 label error |
| fourth, drugs | 102 | 1 | 85 (83.3%) | 17 | 0 |
| fifth, findings | 322 | 3 | 307 (95.3%) | 12 | 3 |
| fifth, cancer types | 121 | 21 | 111 (91.7%) | 10 | 0 |
| fifth, drugs | 100 | 0 | 66 (66.0%) | 34 | 0 |

**No row meets the target.** The label error expected a code for a BCOR tumor, which OncoTree lacks. Most refused drugs are investigational, or have an unlisted code or description.

| text | was read as | now |
|---|---|---|
| `EGFR mutation by PCR`, `BRAF mutation NGS`, `ALK rearrangement FISH` | alterations | refused: an assay with only what is known before it runs has no result |
| `EML4::ALK e20-e20` | the fusion and codon E20 | breakpoints; `e20` alone is refused |
| `ERBB4 NUCLEAR TRANSLOCATION` | a fusion | refused |
| `KIT W557_V559insC` | an insertion | refused: the codons are not adjacent |
| `KIT Y503_F504insAY` | another variant than A502_Y503dup | the same; the reference segment starts at codon 499 |
| `RENAL CARCINOMA`, `DIFFUSE GLIOMA, H3 G34 MUTANT` | an ancestor | RCC, DHG |

Cancer names gained four rules: synonyms between slashes in the tree's names, a subtype after its parent's name, subsites, and grades.
The dictionary gained 69 drugs and some development codes, all model-labelled. The test holds the texts that are now correct.
Still refused: `W170X` in a tumor suppressor, `VHL Null (deletion)`, `10kb Deletion`, `DEL 485-490`, `INS25`, 2 cancer types and 35 drugs.

A stored `MLL4` or `AKT` names no single gene. Choosing one would be a guess, so a rebuild keeps the finding, matches it to nothing and logs its symbol.
Fuzzing found that `HR:A12V/overexpression` and `intact Mutational PgR` gave forms that are not canonical; they are refused now.
It also found that the refusal of `E10` broke the codon class of `ALK:E10A`. Such codons are no class now.

### Exon ranges and therapy rules

| item | source | result |
|---|---|---|
| EGFR exons 18 to 21 | exon lengths of NM_005228 in refGene, OncoKB | agree |
| KIT exon 17, FLT3 ITD | OncoKB | agree |
| KIT exon 9 | OncoKB's tests: 449 to 514 | ours is one codon shorter at each end; unchanged |
| KIT exon 11, 13; PDGFRA 12, 14, 18 | hotspots in published GIST tables (PMC3418531 and others) | the hotspots agree; boundaries not checked |
| KIT exon 14, ERBB2 exon 20 | none found | not checked |
| resistance of EGFR T790M, C797S/G, exon 20 insertions, MET amplification, RAS; ALK C1156Y, I1171N, L1196M, G1202R, G1269A; BRAF V600 as a target | OncoKB | agree |
| EGFR A763_Y764insFQEA | OncoKB level 1 | was excluded with its class; fixed |
| EGFR D761Y | OncoKB R2 | added to the resistance variants |

The other therapy rules have not been checked against a source.

## Method pages

The Python verifier was extended to version 2 from `docs/method.md` alone, and reproduced 1,000 answers of each version at its first run, for amd64 and
for arm64 under emulation. No correction of the pages was needed. `tools/check_tampering.py` shows that it rejects an answer with one changed value, and changed packets with a matching checksum.
