# A second board trial, and a sweep of real records

## Problem

Every trial so far had found new misleading answers, so method 4 got one more before its bytes were fixed. **All questions and grades are model-labelled.**

- A model that had not seen the code asked 25 board questions and 20 probes in Chromium, on TCGA's courses and on the demo. It could ask 18 of the 25 as first typed, and reported 11 misleading answers.
- A sweep asked every profile of TCGA's courses with 12 matches, at both levels and under each endpoint. Of 6,399 answers with figures, 834 had a suggestion. Most of those were read.
- The rankable rows of 80 invented patients were read, at both levels.

## Kinds

| kind | example | change |
|---|---|---|
| A therapy of another setting has the best results | interferon in melanoma, from adjuvant courses; a PARP inhibitor by class; bevacizumab for stage III colon cancer or an untreated glioma | Negative predictors. `maintenance` is now a qualifier, which ranks the PARP inhibitors and bars chemotherapy |
| The whole comparison is of another setting | CMF for stage IV breast cancer, after broadening had dropped the stage; a resected tumor | Objections. They replace the member `unconfirmed_finding` of the packets document, whose sentence was one case of them |
| Broadening hid the patient from the rules | A patient of stage III got the rules of stage IV | The dropped stage and line stay as qualifiers |
| The patient cannot receive a drug | FOLFOX with a DPYD variant. Six of the seven blocked questions had such a condition, or `no driver mutation` | Twelve statements give qualifiers, and nine of them bar drugs |
| A veto held where it could not help | Every pancreatic query without KRAS escalated, because most patients had an alteration of it | An implied finding that selects no drug of a therapy ends that therapy's request for the result |
| A passenger was the only finding | CCNE1 in ovarian cancer got no figures | `no_passenger` drops it |
| CDS Hooks sent only the genes of a therapy's line | PD-L1-negative or a DPYD variant stayed at the hospital | It sends each finding that a rule of that cancer names |
| Two verdicts on one page | The exact answer suggested a class on 25 patients, and the broader one nothing | A note says which to rely on |

## The second pass

The same model repeated its questions after those changes, so this is no estimate for new ones. It could ask 24 of 25, and found two misleading answers and one borderline.

| answer | change |
|---|---|
| With an ejection fraction of 40%, HER2 therapy was barred, broadening dropped HER2, and taxanes were suggested | **The new rule had caused this.** A condition that bars a standard now makes it required, which escalates and keeps the finding matched |
| A taxane or a fluoropyrimidine was suggested for mesothelioma | None. The demo's generator gives those classes to that cancer, and no rule bars a cytotoxic drug by cancer type |
| The exact answer's suggestion stands above the note that doubts it | None |

Forty-two further queries of invented cohorts, of kinds that other cancers had shown, found one more: `anti_vegf` led alone for a RET fusion, on courses with selpercatinib, which no default class names.
It is now an add-on beside such drivers. Making it one in every lung cancer was built first, and would unrank it wherever records list one therapy a course.

## Rejected

| option | why |
|---|---|
| Make PD-L1 select checkpoint inhibitors, so that broadening keeps it | Records that lack the stain would give no figures at all. The objection keeps them |
| Escalate every class whose resistance variant is not matched | It would also end `alk_inhibitor` for G1202R after alectinib, where the note names lorlatinib. The objection holds only for endocrine therapy, whose first use is mostly adjuvant |
| Stop broadening where the exact answer has a suggestion | That reads an outcome, and would keep the chance results |
| Require a first choice by class too | A network whose records lack that class would never answer for the finding. The headline already names the missing standard |
| A field `cannot_receive` with any drug | The better mechanism, but a new field of every interface and of the stored profile. The statements cover the reported cases |

## Left open

- Broadening follows the queried endpoint, so it can pass a profile that has figures under another.
- It never widens a truncating BRCA2 variant to the gene, and drops the history before a second finding.
- A lone `CPS 5`, and `metastatic` as a stage, are refused.
- The offset can show equal rates beside a suggestion, when the rows are small.
