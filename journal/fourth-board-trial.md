# A fourth board trial

## Problem

Method 5 and version 12 of the rules had been checked only on the cases that led to them. A model wrote 50 new questions, each with the therapies that it would accept and reject,
before it read the rules or their changes. It had read the pages on profiles and regimens. **All questions, cohorts and grades are model-labelled.**

The cohorts are synthetic: 34,668 patients in 59 populations at 8 sites, with the regimens that each population usually gets. Each outcome (`no_next_treatment_6m`) is drawn from a rate
that follows the model's memory of trials, and is lower with ECOG 2. The same model wrote the questions and the cohorts, so nearly every question has patients, and few rows are confounded.
The trial therefore tests the rules and the wording, and gives no error rate for real records.

The questions were one board list, asked with `query --file` on a local cluster of commit e878c1fa, and on one of the release fc7bf43e with the same records.

## Blind result

| grade | questions | count |
|---|---|---|
| right: only accepted therapies are suggested | the others | 31 |
| a fair escalation | 6, 10, 13, 23, 24, 25, 26, 33, 38, 39, 40, 44, 50 | 13 |
| misleading | 5, 8, 18, 34, 45 | 5 |
| refused as typed | 31, for the word `neuropathy`; it escalates without that word | 1 |
| wrong: a rejected therapy is suggested | | 0 |

The release suggests the same therapies in 33 questions. It has no figures for question 29, which now gets nivolumab with ipilimumab. **No question escalates that the release answers.**

| | misleading answer |
|---|---|
| 5 | Lorlatinib had 66 successes of 120, and platinum with pemetrexed 22 of 50. The escalation shows them as 40% and 50%. The intervals hold both rates, but the order is reversed |
| 8 | The suggestion is right. A caveat says that the ranking lacks the standard, sotorasib, which is none in the first line |
| 18 | The escalation says that letrozole or anastrozole leads. It names only one objection, and not that the patient is premenopausal |
| 34 | Capecitabine, with 5 of 30, is shown as 30% and joins the set of two regimens with 29% and 30% |
| 45 | Radium-223 joins the set of docetaxel, without a word that it treats only bone metastases. With `liver metastases` it is not ranked, unlike in the release |

Questions 5 and 34 are open. [The texts of the other three](bugs/bug-three-misleading-caveats.md) are changed.

## Further passes, which were not blind

**By drug class,** the same list has 19 suggestions, and 18 in the release. Questions 6 and 8 gain one. Question 28 loses `anti_vegf`, whose courses are those of the failed bevacizumab.
Two answers had faults, and both are changed:

- Question 33 suggested the classes of FOLFIRINOX for ECOG 2 without a caution, because [the list dropped the status](bugs/bug-list-by-class-drops-performance-status.md). The release does the same.
- Question 49 [named ripretinib as the standard](bugs/bug-ripretinib-named-as-standard.md) for PDGFRA D842V. The release names no drug there.

Question 6 suggests `alk_inhibitor` for a ROS1 fusion. Only the row's note limits that to three drugs, and a board list's summary lacks the note.

**47 further questions and about 90 spellings** were aimed at the changes. They showed two regressions, which are fixed: [a proximal rectum was right-sided](bugs/bug-proximal-rectum-is-right-sided.md),
and [`adjuvant` extended to every drug of a text](bugs/bug-adjuvant-extends-to-later-therapy.md). Four questions escalate that the release answers, all after an adjuvant therapy:

| profile, in line 1 | the release suggests | grade of the escalation |
|---|---|---|
| breast, ER-positive, adjuvant letrozole | `endocrine` | fair |
| pancreas, adjuvant FOLFIRINOX | gemcitabine with nab-paclitaxel | fair |
| lung, EGFR L858R, adjuvant cisplatin with pemetrexed | osimertinib or afatinib | needless: osimertinib with chemotherapy leads, and osimertinib alone suits under either reading |
| melanoma, NRAS Q61K, adjuvant pembrolizumab | nivolumab with ipilimumab | needless: nivolumab with relatlimab is only one of the leaders |

That is the cost of [leaving a failure open](uncertain-history.md). Four others get a suggestion where the release escalates. One of them is misleading:
`previously treated lung adenocarcinoma` without a line or a drug gets a set with a first-line regimen, on first-line results. The word selects no patients.
Both are fixed since: [adjuvant courses](bugs/bug-adjuvant-doubt-escalates-needlessly.md) and [`previously treated`](bugs/bug-previously-treated-gets-first-line.md).

**The confounding study with a new seed** (`oncopool evaluate --studies confounding --seed 90210`) meets 16 of its 17 targets, with at most 3.5% wrong sets and no overstated probability.
It misses that of the bias: 1.13 points against 1, with 9 rare regimens beside a better standard. A first run with half the trials had 1.06, and also just missed the highest coverage of 98%. This is open.

## The questions

All are in stage IV, except 18 (II), 31 and 47 (III).

| | profile | accepted | rejected |
|---|---|---|---|
| 1 | lung adenocarcinoma; EGFR L858R; PD-L1 TPS 80%; brain metastases; ECOG 1; line 1 | osimertinib, alone or with chemotherapy | checkpoint inhibitor; chemotherapy alone |
| 2 | lung adenocarcinoma; EGFR exon 19 deletion; ECOG 1; line 2; after osimertinib | platinum with pemetrexed, with or without amivantamab | osimertinib, erlotinib, pembrolizumab |
| 3 | lung adenocarcinoma; EGFR exon 19 deletion; EGFR T790M; line 2; after erlotinib | osimertinib | afatinib; chemotherapy |
| 4 | lung adenocarcinoma; EML4-ALK fusion; brain metastases; ECOG 0; line 1 | alectinib, lorlatinib | crizotinib; chemotherapy |
| 5 | lung adenocarcinoma; ALK fusion; line 2; after alectinib | lorlatinib | crizotinib, alectinib |
| 6 | lung adenocarcinoma; CD74-ROS1 fusion; PD-L1 TPS 60%; line 1 | crizotinib, entrectinib | checkpoint inhibitor |
| 7 | lung adenocarcinoma; KIF5B-RET fusion; ECOG 1; line 1 | selpercatinib | checkpoint inhibitor |
| 8 | lung adenocarcinoma; KRAS G12C; PD-L1 TPS 20%; ECOG 1; line 1 | platinum, pemetrexed and pembrolizumab | sotorasib |
| 9 | lung adenocarcinoma; KRAS G12C; line 2; after carboplatin + pemetrexed + pembrolizumab | sotorasib, adagrasib, docetaxel with ramucirumab | nivolumab |
| 10 | lung adenocarcinoma; KRAS G12D; kidney transplant; line 1 | platinum with pemetrexed | checkpoint inhibitor |
| 11 | lung adenocarcinoma; PD-L1 TPS 90%; EGFR negative; ALK negative; ECOG 1; line 1 | pembrolizumab, alone or with chemotherapy | chemotherapy alone |
| 12 | lung squamous cell carcinoma; PD-L1 TPS 5%; ECOG 1; line 1 | platinum, taxane and pembrolizumab | pemetrexed, bevacizumab |
| 13 | small cell lung cancer; ECOG 1; line 1 | platinum, etoposide and a PD-L1 antibody | topotecan |
| 14 | small cell lung cancer; platinum-resistant; line 2; after carboplatin + etoposide + atezolizumab | tarlatamab, lurbinectedin, topotecan | platinum; nivolumab |
| 15 | invasive ductal carcinoma; ER 95%; PR 40%; HER2 1+; postmenopausal; ECOG 0; line 1 | CDK4/6 inhibitor with an aromatase inhibitor | chemotherapy |
| 16 | breast cancer; ER positive; HER2 negative; PIK3CA H1047R; line 2; after palbociclib + letrozole | alpelisib or capivasertib with fulvestrant; capecitabine | fulvestrant alone; letrozole |
| 17 | breast cancer; ER positive; HER2 negative; ESR1 D538G; line 2; after ribociclib + letrozole | elacestrant, capecitabine, everolimus | an aromatase inhibitor alone |
| 18 | invasive ductal carcinoma; ER positive; PR positive; HER2 negative; adjuvant; premenopausal; line 1 | tamoxifen | an aromatase inhibitor without ovarian suppression |
| 19 | invasive ductal carcinoma; HER2 3+; ER negative; ECOG 0; line 1 | taxane, trastuzumab and pertuzumab | taxane alone |
| 20 | breast cancer; HER2 amplified; line 2; after docetaxel + trastuzumab + pertuzumab | trastuzumab deruxtecan | lapatinib |
| 21 | breast cancer; HER2 amplified; interstitial lung disease; line 2; after THP | tucatinib triplet, trastuzumab emtansine | trastuzumab deruxtecan |
| 22 | triple-negative breast cancer; PD-L1 CPS 15; line 1 | pembrolizumab with chemotherapy | endocrine therapy |
| 23 | triple-negative breast cancer; PD-L1 CPS 0; line 1 | taxane; platinum | pembrolizumab |
| 24 | TNBC; UGT1A1 \*28/\*28; line 2; after paclitaxel | sacituzumab govitecan with a caution; capecitabine, eribulin | sacituzumab govitecan without a caution |
| 25 | left-sided colon adenocarcinoma; KRAS, NRAS, BRAF wild-type; MSS; ECOG 0; line 1 | doublet with an EGFR antibody or bevacizumab | checkpoint inhibitor |
| 26 | right-sided colon adenocarcinoma; KRAS, NRAS, BRAF wild-type; MSS; ECOG 1; line 1 | doublet with bevacizumab | EGFR antibody |
| 27 | colon adenocarcinoma; KRAS G12V; MSS; line 2; after FOLFOX + bevacizumab | FOLFIRI with bevacizumab or aflibercept | EGFR antibody; FOLFOX |
| 28 | colon adenocarcinoma; KRAS G12V; MSS; line 3; after FOLFOX + bevacizumab and FOLFIRI + bevacizumab | trifluridine-tipiracil with bevacizumab; fruquintinib, regorafenib | pembrolizumab; FOLFIRI |
| 29 | colon adenocarcinoma; MSI-H; BRAF V600E; ECOG 1; line 1 | pembrolizumab; nivolumab with ipilimumab | chemotherapy |
| 30 | colon adenocarcinoma; BRAF V600E; MSS; line 2; after FOLFOX + bevacizumab | encorafenib with cetuximab | FOLFIRI with cetuximab |
| 31 | colon adenocarcinoma; MSS; adjuvant; neuropathy; line 1 | capecitabine, fluorouracil | oxaliplatin without a caution |
| 32 | pancreatic adenocarcinoma; KRAS G12D; DPD deficiency; ECOG 1; line 1 | gemcitabine with nab-paclitaxel | fluorouracil |
| 33 | pancreatic adenocarcinoma; KRAS G12D; ECOG 2; line 1 | gemcitabine, with or without nab-paclitaxel | FOLFIRINOX |
| 34 | pancreatic adenocarcinoma; ECOG 1; line 2; after gemcitabine + nab-paclitaxel | fluorouracil with liposomal irinotecan; FOLFIRINOX | gemcitabine |
| 35 | stomach adenocarcinoma; HER2 3+; PD-L1 CPS 5; line 1 | chemotherapy with trastuzumab, with or without pembrolizumab | chemotherapy alone |
| 36 | stomach adenocarcinoma; HER2 negative; line 2; after FOLFOX + nivolumab | paclitaxel with ramucirumab | pembrolizumab |
| 37 | hepatocellular carcinoma; liver transplant; line 1 | lenvatinib, sorafenib | checkpoint inhibitor |
| 38 | intrahepatic cholangiocarcinoma; FGFR2-BICC1 fusion; line 2; after gemcitabine + cisplatin + durvalumab | pemigatinib, futibatinib | gemcitabine |
| 39 | cutaneous melanoma; BRAF V600E; ECOG 0; line 1 | nivolumab with ipilimumab; a BRAF and MEK pair | vemurafenib alone |
| 40 | cutaneous melanoma; NRAS Q61K; autoimmune disease; line 1 | a PD-1 antibody with a caution | ipilimumab without a caution; dacarbazine |
| 41 | clear cell renal cell carcinoma; ECOG 1; line 1 | a checkpoint inhibitor combination | sunitinib |
| 42 | clear cell renal cell carcinoma; line 2; after ipilimumab + nivolumab | cabozantinib; lenvatinib with everolimus; axitinib | nivolumab |
| 43 | bladder urothelial carcinoma; cisplatin-ineligible; ECOG 1; line 1 | enfortumab vedotin with pembrolizumab; gemcitabine with carboplatin | cisplatin |
| 44 | bladder urothelial carcinoma; line 2; after gemcitabine + cisplatin | pembrolizumab, enfortumab vedotin | avelumab maintenance |
| 45 | mCRPC; line 2; after abiraterone | docetaxel, cabazitaxel | enzalutamide; ADT alone |
| 46 | mCRPC; germline BRCA2 mutation; line 2; after enzalutamide | olaparib | abiraterone |
| 47 | high-grade serous ovarian cancer; platinum-resistant; line 2; after carboplatin + paclitaxel | paclitaxel with bevacizumab; liposomal doxorubicin | platinum; olaparib |
| 48 | endometrioid endometrial carcinoma; MMR proficient; line 2; after carboplatin + paclitaxel | lenvatinib with pembrolizumab | pembrolizumab alone |
| 49 | GIST; PDGFRA D842V; line 1 | avapritinib | imatinib |
| 50 | GIST; KIT exon 11 deletion; line 2; after imatinib | sunitinib, ripretinib | imatinib |
