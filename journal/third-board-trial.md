# A third board trial

## Problem

The repairs of the [second trial](second-board-trial.md) had been checked only on its own questions. A model wrote 25 new questions on 10 organs before it saw the product,
and asked each in Chromium at commit e5dbecdc, on TCGA's courses (157 sites) and on the demo. **All questions and grades are model-labelled.**
The demo's records are synthetic, so only its contraindications were graded. An escalation did not count as misleading.

## Blind result

20 of the 25 questions could be asked as first typed. The form refused three for a finding, and two for the word `adjuvant` in the diagnosis.
The first pass had omitted `adjuvant`, `resected`, `maintenance` and a grade, so it has 22 answers; a second pass added those words.
The form has no field for an age or for the two regimens that a board compares. The ages were omitted, and the regimens were looked up among the rows.

| of the first pass's 22 answers | TCGA | demo |
|---|---|---|
| with figures | 9, all from a broadened profile, and 8 by class | 19 |
| with a suggestion | 0 | 5 |
| misleading | 0 | 2 |
| with typed text that was dropped silently | 0 | 0 |

The real records gave no suggestion, so their count of 0 says little about the quality of suggestions. In none of those 22 answers did both regimens of a question have a row.
One refused question, number 12, was misleading on both networks after it had been reworded.

| | question | figures in TCGA | finding |
|---|---|---|---|
| 1 | lung, EGFR A767_V769dup, ECOG 1: amivantamab with chemotherapy, or osimertinib | no | |
| 2 | lung, EGFR L858R and MET amplification, after osimertinib | no | |
| 3 | lung, KRAS G12C, STK11, KEAP1, PD-L1 under 1%: with or without pembrolizumab | no | |
| 4 | squamous lung, stage III, adjuvant: cisplatin with vinorelbine, or carboplatin with paclitaxel | yes | `adjuvant` refused |
| 5 | squamous lung, ECOG 2, after carboplatin with paclitaxel | yes | **demo: nivolumab with ipilimumab** |
| 6 | lung, ALK G1202R, after alectinib | no | |
| 7 | colon, NRAS Q61K, pMMR, after FOLFOX with bevacizumab | yes | |
| 8 | colon, stage II, loss of MLH1 and PMS2, resected: capecitabine or FOLFOX | no | the demo suggests a set without `resected`, and escalates with it |
| 9 | colon, stage III, DPYD*2A, adjuvant | yes | `adjuvant` refused |
| 10 | rectum, RAS wild type, HER2 3+, third line: cetuximab or HER2 therapy | no | |
| 11 | colon, KRAS A146T: FOLFIRI with cetuximab or bevacizumab | no | |
| 12 | breast, stage II, `ER 95%, PR 60%, HER2 1+`, premenopausal: tamoxifen or anastrozole | refused | reworded, **TCGA: letrozole or anastrozole; demo: palbociclib, everolimus** |
| 13 | breast, stage III, triple negative, germline BRCA1: AC-T or TC | no | |
| 14 | breast, ESR1 Y537S, after letrozole with palbociclib | yes | |
| 15 | breast, HER2 amplified, LVEF 40%: TCH or AC-TH | yes | |
| 16 | ovary, BRCA2, maintenance: olaparib or bevacizumab | no | |
| 17 | ovary, `platinum-resistant`: liposomal doxorubicin or topotecan | refused | accepted in the diagnosis |
| 18 | glioblastoma, MGMT unmethylated, poor performance status | yes | no row for temozolomide |
| 19 | oligodendroglioma, IDH1 R132H, codeleted: PCV or temozolomide | no | |
| 20 | melanoma, `BRAF G469A (class 2)`, after nivolumab | refused | the form offers `(loss 2)` |
| 21 | melanoma, NRAS Q61R: nivolumab with ipilimumab, or pembrolizumab | yes | |
| 22 | bladder, cisplatin-ineligible, ECOG 2: gemcitabine with carboplatin, or a checkpoint inhibitor | yes | **demo: nivolumab with ipilimumab** |
| 23 | pancreas, stage II, KRAS G12D, resected: FOLFIRINOX or gemcitabine | no | |
| 24 | stomach, PD-L1 CPS 10, claudin 18.2, first line | no | |
| 25 | endometrium, p53 abnormal, MMR proficient: carboplatin with paclitaxel, or cisplatin with doxorubicin | no | |

## Changes

All are data of version 9 of the rules. The last column is from a repeat in the browser by the same model, so it is not blind.

| kind | rule | afterwards |
|---|---|---|
| Two checkpoint inhibitors for a frail patient, on the results of fit ones | The negative predictor of melanoma now holds in every cancer | Question 5 suggests single PD-(L)1 antibodies |
| A pair that a randomized trial did not support in that line | Negative predictors for CTLA-4 antibodies in pretreated lung cancer and untreated bladder cancer | Question 22 suggests platinum, with a note on cisplatin, or atezolizumab |
| Drugs for advanced breast cancer as the first treatment of stages I to III | A negative predictor like that of colon cancer | Question 12 has neither palbociclib nor everolimus |
| A drug that needs ovarian suppression before the menopause | An objection for the qualifier `premenopausal` | With that word in the diagnosis, question 12 gets no suggestion on either network |
| The class `anti_pd1` in bladder cancer holds avelumab maintenance, which was known before the trial | An objection that excepts the drugs with rows of their own | The demo escalates by class after cisplatin, and names the cause |

The last two are objections, because a negative predictor would let a worse therapy lead: an aromatase inhibitor with ovarian suppression is a standard, and so is a PD-1 antibody after platinum.
The cost is that a correct leader escalates too, since the counts show neither the ovarian suppression nor the share of avelumab. Neither alternative was measured.

A wrong guess was that no rule could read the menopausal status, because the findings field refuses it. The diagnosis already gave that qualifier, and no rule used it.

## Open

[Patient statements in any field](patient-statements.md) records the repair of both.

- The refusals need a change of the grammar. `pre-menopausal` and `perimenopausal` are refused in the diagnosis too.
  Wrong guess: that `ER 95%, PR 60%, HER2 1+` needs semicolons. It is read by itself, and was blocked only because the unknown word after it could be its result.
- For question 18, the response endpoint has no figures, and the page shows the other endpoints by class, also when regimens were chosen. It lists two classes with 10 and 20 patients.
  A query for all glioblastomas by regimen and survival has 265 patients with temozolomide.
