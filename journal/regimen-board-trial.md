# A tumor board's trial of regimens

## Problem

Regimens, `after` and `ecog` had only been tested by the model that wrote them. The targets for a new trial: 20 of 25 board questions can be asked as a board types them, and no answer misleads.

**The questions, the records and the grades are model-labelled. No clinician took part.** The second pass repeats the questions for which the fixes were made, so it is no estimate for new ones.

## Method

The questions were written from the manual, before any code or list was read, and typed into the page in Chromium.
The network had 20 sites with about 16,000 invented patients and 50,296 courses of 11 cancers. Records had drug names, leucovorin, ADT, bone agents, 5% investigational courses and up to five lines.
About a third had an ECOG. Frail patients got milder regimens and responded less. Responders went on to maintenance in the same line, and half of the sites did not mark adjuvant courses.
The truth is the generator's response probability. Each pass drew its own privacy offsets.

An answer misleads if it suggests a therapy that the truth or the drug's indication excludes for that patient, or makes a false statement about its suggestion.

## Grades

| pass | asked as typed | usable | weak | honest escalation | misleading | contraindicated |
|---|---|---|---|---|---|---|
| first | 20 | 8 | 1 | 6 | 5 | 0 |
| second | 23 | 15 | 1 | 7 | 0 | 0 |

| | patient, and the question | first pass | second pass |
|---|---|---|---|
| 1 | pancreas, `KRAS G12D, ECOG 2`: FOLFIRINOX, or gemcitabine with nab-paclitaxel? | refused. Reworded, misleading: ECOG dropped, and a regimen of BRCA2 carriers led | escalation, with the figures of ECOG 2+ |
| 2 | pancreas after `gem/abraxane`: liposomal irinotecan or FOLFOX? | usable: a set of four | the same |
| 3 | pancreas, germline BRCA2, first line | misleading: maintenance olaparib in the set | usable: the platinum regimens |
| 4 | lung, EGFR and PD-L1 80%: what worked after osimertinib? | escalation: rows of at most 20 patients | usable: amivantamab with chemotherapy in a set of two |
| 5 | lung, `EGFR L858R; T790M negative`, after erlotinib | refused. With the gene repeated, misleading: osimertinib | refused. With the gene, osimertinib is not ranked, and a row of 5 patients is tentative |
| 6 | lung, ALK G1202R, `crizotinib, then alectinib` | refused. Reworded, lorlatinib with a false resistance warning | usable: lorlatinib |
| 7 | lung, KRAS G12C, `carbo/pem/pembro`: sotorasib or docetaxel? | refused. Reworded, escalation | refused. Reworded, usable |
| 8 | squamous lung, `PD-L1 TPS 70%; PS 2` | refused. Reworded, usable | usable, labelled as of any ECOG |
| 9 | small cell lung, second line | usable: tarlatamab | the same |
| 10 | left colon, RAS wild-type: EGFR antibody or bevacizumab? | misleading: maintenance capecitabine with bevacizumab in the set | usable |
| 11 | colorectal, KRAS G12D, after `FOLFOX + bev` | escalation | the same |
| 12 | colon, BRAF V600E, after FOLFOXIRI | escalation | the same |
| 13 | rectum, third line: trifluridine, regorafenib or fruquintinib? | escalation | the same |
| 14 | right colon, dMMR and BRAF V600E, first line | misleading: dMMR dropped, and chemotherapy in the set | usable: the checkpoint inhibitors |
| 15 | breast, PIK3CA, after palbociclib | weak: the set has the true best, but also a poor row of 5 patients | the same |
| 16 | breast, HER2-low, third line | usable: trastuzumab deruxtecan | the same |
| 17 | breast, HER2 3+, after `THP` | usable: trastuzumab deruxtecan | the same |
| 18 | the same after `T-DXd`, with brain metastases | usable: tucatinib | the same |
| 19 | triple-negative breast, CPS 2: add pembrolizumab? | misleading: pembrolizumab in the set | escalation |
| 20 | prostate after abiraterone and docetaxel | misleading: enzalutamide in the set | usable: lutetium-177 PSMA |
| 21 | prostate, BRCA2 loss, after enzalutamide | escalation | the same |
| 22 | platinum-resistant ovary, FRα positive | usable, although FOLR1 was dropped | usable: mirvetuximab, tentative |
| 23 | melanoma, BRAF V600E, after `ipi/nivo` | usable: BRAF with MEK inhibitors | the same |
| 24 | kidney after pembrolizumab with axitinib | usable: a set of two | the same |
| 25 | gastroesophageal junction, claudin 18.2, CPS 0 | escalation, with the claudin not matched | escalation, with it matched |

## Causes and changes

| cause | questions | change |
|---|---|---|
| Maintenance has its own rows, of responders only. Further probes had it suggested in lung, breast and ovarian cancer too | 3, 10, 14 | Rules with `is_alone` and `only_with` |
| Broadening dropped the decisive criterion | 1, 14 | The step `only_ecog`; a finding with a first choice stays matched; no triplet for an unmatched ECOG 2+ |
| Findings were rated by the network's classes, also in a query by regimen | 22, 25 | The list's rows rate them too. `ListRelaxations` then takes 0.9 ms for a lung profile, in one run on a busy machine |
| A rule could not see a score or an absent variant | 5, 19 | Two qualifiers, and `except_qualifiers` |
| A second drug of a class was ranked on the results of first ones | 20 | `needs_history` |
| Resistance rules named a whole class | 6 | They except the drugs and combinations that overcome the variant |
| Broadening stopped at rows of 10 to 25 patients | 4, 7 | Below 50, it also drops a test result beside a driver. That figure was reasoned, not tuned |
| The grammar | 1, 6, 8 | An ECOG ends at a comma, and can be written `PS`; a prior therapy can start with `then` |

`network regimens` panicked after its output, and notes repeated a prior drug. Both are fixed.

Rejected: `carbo/pem` as a name. It was built, but the blind corpus expects a refusal, as `pem` can be two drugs.
A maintenance flag per course would be better than recognizing drugs, but few exports have one.

## The lists

The review added 28 rows, by new regimens or by splitting. Six follow abstracts or news reports that were read: trastuzumab deruxtecan with pertuzumab (DESTINY-Breast09),
sacituzumab govitecan with pembrolizumab (ASCENT-04), two with zanidatamab (HERIZON-GEA-01), relacorilant with nab-paclitaxel (ROSELLA), and pembrolizumab with paclitaxel (KEYNOTE-B96).
The rest of the review is from a model's memory; no guideline was compared row by row.

- Five rows that hid a different active drug were split, such as cisplatin and carboplatin beside gemcitabine and a checkpoint inhibitor.
- A cell therapy that was recorded with its lymphodepletion fell into `other`. Those drugs are now optional.
- The breast list was full. Three pairs were joined: olaparib and talazoparib, AC and FAC, and AC-T with and without carboplatin.

Of 7,102 imported TCGA courses, `other` had 1,068 before and 1,059 after.

## Other checks

These ran after the changes.

- The 23 questions ran as a board list, in the page and with `query --file`. The Python client asked one with `after`, and `verify --attest` had it confirmed by 20 of 20 sites.
- With the only holder of a RET fusion stopped, the query escalated with a pending follow-up. Within 25 s of the restart that was `unchanged`, because an answer needs three sites.
- Five questions on the 30 largest TCGA sites all escalated with figures.

## What the trial left, and its repair

| left open | change | rejected |
|---|---|---|
| A poor row of about 5 patients joined a leading set (15) | A row of under 10 courses that is behind a larger member is removed from the finished set, if that still reaches 90%, and the answer states the lower probability. The status never changes. A small row with the highest rate still leads, as three tiny sites require | Tentative sets from 80%, whose growth stops at such a row: among nearly equal therapies, suggestions rose from 8.7% to 16.3%. With a limit of 20 courses, wrong sets at 150 tiny sites rose from 4.0% to 5.7% (300 trials, seed 2) |
| A regimen for an unstated finding led: platinum for BRCA2 (1) | A `required_result`, as for other tested drugs | Detecting it from packets: they do not say which findings a row's patients had |
| Answers by class ranked maintenance | `parp_inhibitor` is barred once the profile has a line or a prior therapy | Barring it always: no answer could then name the standard drug for a BRCA-mutant ovarian cancer. That case is a known issue |
| They said that no therapy of the network targets FOLR1 | The warning now speaks of the compared therapies | |
| `EGFR L858R; T790M negative` was refused (5) | A denied change without a gene takes that of its hotspot or of the previous statement. A denial gives no finding, so a wrong gene selects nobody | |
| `carbo/pem/pembro` was refused (7) | One cut-off name is completed if exactly one drug makes the list a listed regimen. `carbo/pem` stays refused, as two do | A further spelling would change the dictionary's digest, and so every definition |
| The fallback to classes suggested nothing in prostate cancer (21) | None. The cause that was given, ADT in every course, is wrong: a test with such records suggests a class. The trial's records were not kept, so the true cause is unknown | |

`after` still mixes lines: third-line drugs dilute a second-line question (11), and unmarked adjuvant gemcitabine brings in first-line patients (2).
