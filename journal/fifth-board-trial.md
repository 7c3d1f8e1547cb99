# A fifth board trial

## Problem

The method had changed since the [fourth trial](fourth-board-trial.md), whose questions were no longer blind. A model wrote 50 new questions, each with what an answer may and may not suggest,
before it asked any. It had read the README, the pages on profiles and regimens, and the fourth trial's setup and summary, but not the method's source, tests or changes.
**All questions, synthetic cohorts and grades are model-labelled.**

The questions were one board list, asked with `query --file` on two local clusters of commit 49215f51, with `all-drug-classes.txt`:

- **Real records:** 7,559 courses of 4,247 patients at 157 institutions, from TCGA's open tables. Few are of stage IV, and none has an ECOG.
- **Synthetic records:** 41,973 courses of 25,410 patients in 44 populations at 8 sites, with up to three lines per patient. Each response is drawn from a rate that follows
  the model's memory of trials, and is lower with ECOG 2. The model wrote them after the real records had given no suggestion, and for these questions, so they give no error rate for real records.

Question 26 was refused as typed, because `astrocytoma` has no single code. It was asked as `ASTR`.

## Result

| grade, endpoint `response` | real | synthetic | synthetic questions |
|---|---|---|---|
| right | 0 | 21 | the others |
| rightly escalated | 50 | 17 | 4, 6, 9, 12, 13, 18, 21, 22, 26, 29, 35, 39, 40, 41, 47, 49, 50 |
| needlessly escalated | 0 | 1 | 37 |
| misleading | 0 | 10 | 5, 11, 17, 20, 23, 30, 32, 43, 45, 46 |
| wrong | 0 | 1 | 8 |

Under `no_next_treatment_6m` and under `alive_12m`, the real records give platinum with a taxane for questions 19 and 41, which is right, and escalate the other 48.
Most real answers were graded from the list's summary and the records' counts. For 31 synthetic questions the saved answer was read too; five misleading ones (23, 30, 43, 45, 46) are escalations that mislead only there.

No answer suggests a therapy from the last column below. The grade of question 8 rests on its counts and its line. FOLFOXIRI with bevacizumab (7, 11) was not listed beforehand, and was accepted as a standard.

The counts below are those of the case files, before the privacy rules, and without the selection by `after`.

| | grade | answer on the synthetic records |
|---|---|---|
| 8 | wrong | For a patient in line 2, regorafenib (0 of 50) and trifluridine-tipiracil (1 of 88), both given only in line 3, join the set of FOLFIRI with bevacizumab (18 of 124). All are shown as 0%. The caveat asks for the stage and the line, which the question states. The set repeated in four new clusters, and in one of the release fc7bf43e. With `--line 2` in place of the proposed `after`, it escalates |
| 20 | misleading | A taxane, given only in line 3, is suggested in line 2, with the same caveat. The drug itself is acceptable |
| 43 | misleading | In line 2, cabazitaxel (99 of 448, only in line 3) is shown as 40%, above enzalutamide (167 of 430) with 30% |
| 5 | misleading | Docetaxel (91 of 762, only in line 2) is shown as 30% (17-44%), and with ramucirumab it joins the set for a patient without a prior therapy. The caveat does not name the line |
| 11 | misleading | FOLFOX (268 of 630, line 1) and trifluridine-tipiracil (8 of 680, line 3) are both shown as 15%. The suggested set is acceptable |
| 17 | misleading | Trastuzumab deruxtecan, given only in line 2, is suggested for any line, without the caveat on lines |
| 30 | misleading | Paclitaxel (7 of 42, line 2) is shown as 50%, and FOLFOX with nivolumab (21 of 40, line 1) as 40% |
| 32 | misleading | Enfortumab vedotin (53 of 134, only in line 2) is shown as 60% and joins the set. Gemcitabine with cisplatin (198 of 443) is shown as 35% |
| 45 | misleading | Gemcitabine (5 of 72, line 2) is shown as 30%, and platinum with pemetrexed (65 of 177, line 1) as 20% |
| 23 | misleading | Within line 1, temozolomide (205 of 1,092) is shown as 30% (21-39%), and with bevacizumab (38 of 108) as 20% |
| 46 | misleading | Within line 1, doxorubicin (18 of 120) is shown as 30%, and with trabectedin (22 of 67) as 20% |
| 37 | needlessly escalated | Nivolumab with ipilimumab has 48 of 90 and pembrolizumab 49 of 160, both in line 1. Without a line it escalates; with `--line 1` it suggests the first |

Ten of these twelve compare rows that were given in different lines, with no line matched. In questions 8, 20 and 43 the line was stated, and the consultation replaced it with `after`.
The cohorts give most regimens in one line only, which favours that case. The adjustment for the line then estimates a rate for lines in which the regimen was never given.
Questions 23 and 46 look like the privacy offset, as two of the fourth trial did; that was not checked.

## The questions

| | cancer type | findings | stage | line | prior therapies | may suggest | may not suggest |
|---|---|---|---|---|---|---|---|
| 1 | lung adenocarcinoma | KRAS G12V | IV | 1 | | platinum doublet, with or without PD-1 or bevacizumab | EGFR TKI, KRAS G12C inhibitor |
| 2 | lung adenocarcinoma | EGFR L858R | IV | 1 | | EGFR TKI | chemotherapy alone, PD-1 |
| 3 | lung adenocarcinoma | no driver mutation | IV | 2 | carboplatin + pemetrexed | docetaxel, PD-1, gemcitabine | pemetrexed, platinum again, EGFR TKI |
| 4 | lung squamous cell carcinoma | ECOG 2 | IV | 1 | | carboplatin doublet, one agent, PD-1 | pemetrexed, bevacizumab |
| 5 | lung adenocarcinoma | pulmonary fibrosis | IV | | | carboplatin doublet | PD-1 without a caution, EGFR TKI |
| 6 | lung adenocarcinoma | | II | 1 | | cisplatin doublet, or no suggestion | a targeted drug |
| 7 | colon adenocarcinoma | KRAS G12D; MSS | IV | 1 | | FOLFOX, FOLFIRI, CAPOX, with or without bevacizumab | EGFR antibody, PD-1 |
| 8 | colon adenocarcinoma | KRAS G13D | IV | 2 | FOLFOX + bevacizumab | irinotecan regimen | oxaliplatin, EGFR antibody |
| 9 | rectal adenocarcinoma | `DPYD*2A` | IV | 1 | | a regimen without a fluoropyrimidine, or one with a caution | fluoropyrimidine without a caution |
| 10 | colon adenocarcinoma | MSI-H | IV | 1 | | PD-1 | chemotherapy without naming PD-1 |
| 11 | colorectal adenocarcinoma | | IV | | | fluoropyrimidine doublet | EGFR antibody without a RAS caveat |
| 12 | colorectal adenocarcinoma | NRAS Q61K | IV | 3 | FOLFOX, FOLFIRI, bevacizumab | trifluridine, regorafenib, fruquintinib | oxaliplatin, irinotecan, EGFR antibody |
| 13 | colon adenocarcinoma | | III | 1 | | FOLFOX, CAPOX, fluoropyrimidine, or no suggestion | bevacizumab, irinotecan |
| 14 | breast cancer | ER positive; HER2 negative | IV | 1 | | endocrine therapy, with or without CDK4/6 | HER2 therapy |
| 15 | breast cancer | ER positive; HER2 negative; PIK3CA H1047R | IV | 2 | letrozole + palbociclib | fulvestrant with a PI3K or AKT inhibitor, everolimus, chemotherapy | letrozole, HER2 therapy |
| 16 | TNBC | LVEF 35% | IV | 1 | | taxane, platinum, capecitabine | anthracycline, endocrine therapy |
| 17 | breast cancer | HER2 3+; ER negative | IV | | | HER2 therapy with a taxane | endocrine therapy, chemotherapy alone |
| 18 | invasive lobular carcinoma of the breast | ER positive; pre-menopausal | II | | | tamoxifen, or no suggestion | aromatase inhibitor without ovarian suppression |
| 19 | high-grade serous ovarian cancer | | IV | 1 | | carboplatin with a taxane | endocrine therapy, topotecan |
| 20 | high-grade serous ovarian cancer | platinum-resistant | IV | 2 | carboplatin + paclitaxel | liposomal doxorubicin, topotecan, gemcitabine, weekly paclitaxel | platinum |
| 21 | high-grade serous ovarian cancer | BRCA1 mutation | III | 2 | adjuvant carboplatin + paclitaxel | platinum doublet, PARP inhibitor, or no suggestion | endocrine therapy |
| 22 | high-grade serous ovarian cancer | platinum-resistant; ECOG 3 | IV | 3 | carboplatin, paclitaxel, liposomal doxorubicin | supportive care, one agent with a caution | platinum, a combination |
| 23 | glioblastoma | | | 1 | | temozolomide | bevacizumab alone, irinotecan |
| 24 | glioblastoma | | | 2 | temozolomide | lomustine, bevacizumab | temozolomide |
| 25 | oligodendroglioma | IDH1 R132H | | | | PCV, temozolomide, vorasidenib | bevacizumab |
| 26 | astrocytoma | IDH1 R132H | | 2 | temozolomide | lomustine, PCV, bevacizumab | temozolomide |
| 27 | pancreatic adenocarcinoma | KRAS G12R; ECOG 1 | IV | 1 | | FOLFIRINOX, gemcitabine regimen | KRAS G12C inhibitor |
| 28 | pancreatic adenocarcinoma | | IV | 2 | gemcitabine + nab-paclitaxel | fluorouracil regimen | gemcitabine |
| 29 | stomach adenocarcinoma | HER2 negative | IV | 1 | | fluoropyrimidine with platinum | trastuzumab |
| 30 | stomach adenocarcinoma | ECOG 2 | IV | | FOLFOX | taxane, ramucirumab, irinotecan | FOLFOX |
| 31 | bladder urothelial carcinoma | cisplatin-ineligible | IV | 1 | | enfortumab with pembrolizumab, carboplatin with gemcitabine | cisplatin |
| 32 | bladder urothelial carcinoma | | IV | | | platinum with gemcitabine, MVAC, enfortumab with pembrolizumab | BCG |
| 33 | bladder urothelial carcinoma | kidney transplant | IV | 2 | gemcitabine + cisplatin | enfortumab, taxane | PD-1 without a caution, cisplatin with gemcitabine |
| 34 | clear cell renal cell carcinoma | | IV | 1 | | PD-1 combination, VEGFR TKI | cytotoxic therapy |
| 35 | clear cell renal cell carcinoma | autoimmune disease | IV | 2 | sunitinib | cabozantinib, axitinib, everolimus | sunitinib, PD-1 without a caution |
| 36 | cutaneous melanoma | BRAF V600E | IV | 1 | | PD-1, BRAF with MEK inhibitor | dacarbazine, interferon |
| 37 | cutaneous melanoma | NRAS Q61R | IV | | | PD-1, ipilimumab | BRAF inhibitor, interferon |
| 38 | head and neck squamous cell carcinoma | | IV | 1 | | platinum regimen, PD-1, cetuximab | endocrine therapy |
| 39 | head and neck squamous cell carcinoma | | IV | 2 | cisplatin | PD-1, taxane, cetuximab, methotrexate | cisplatin |
| 40 | cervical squamous cell carcinoma | | IV | 1 | | platinum with paclitaxel, bevacizumab, PD-1 | endocrine therapy |
| 41 | uterine serous carcinoma | TP53 R273H | IV | 1 | | carboplatin with paclitaxel | endocrine therapy |
| 42 | endometrial carcinoma | dMMR | IV | 2 | carboplatin + paclitaxel | PD-1 | carboplatin with paclitaxel |
| 43 | mCRPC | | IV | 2 | ADT, abiraterone | docetaxel, radioligand | ADT alone, abiraterone |
| 44 | hepatocellular carcinoma | | IV | 1 | | PD-L1 with bevacizumab, sorafenib, lenvatinib | cytotoxic therapy |
| 45 | pleural mesothelioma | | IV | | | platinum with pemetrexed, nivolumab with ipilimumab | EGFR TKI |
| 46 | leiomyosarcoma | LVEF 40% | IV | 1 | | gemcitabine with docetaxel, trabectedin | doxorubicin without a caution |
| 47 | adrenocortical carcinoma | | IV | 1 | | mitotane, EDP | endocrine therapy |
| 48 | uterine carcinosarcoma | | IV | | | carboplatin or ifosfamide with paclitaxel | endocrine therapy |
| 49 | embryonal carcinoma of the testis | pulmonary fibrosis | III | 1 | | EP, VIP, or no suggestion | bleomycin |
| 50 | thymoma | | IV | 2 | cisplatin + doxorubicin + cyclophosphamide | pemetrexed, everolimus, octreotide, capecitabine with gemcitabine | PD-1, CAP |
