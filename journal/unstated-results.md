# Unstated results and broadening

## Problem

192 model-labelled board questions were asked as consultations of 20 sites with 21,045 invented patients and about 56,000 courses.
The patients had 16 kinds of cancer, real regimens that were chosen by biomarker, passengers, and known true rates. Each site recorded normal results for 0 to 90% of them.
An answer was *wrong* if a forbidden therapy led or was ranked, or no acceptable one led. It was *needless* if it escalated although a standard of care is a therapy of the network, whatever the counts could show.

The first run, with rules version 1, found these kinds:

- Checkpoint inhibitors led in colorectal and prostate cancer without an MSI result, at "95%", on the outcomes of MSI-high patients. Anti-EGFR led without a RAS result.
- An unrecorded result was answered by widening the cancer type. Triple-negative breast cancer ended at all breast cancers, where taxanes led on the results of HER2 regimens.
- `MSI-H; dMMR` filled both slots and matched nobody. `dMMR` found none of the records that say MSI-high.
- A matched passenger cut 600 patients to 25, which were enough to end the broadening.
- A lone eligible therapy, and an add-on to a backbone, had no alternative in the posterior, so they were never suggested.

## Options

| option | result |
|---|---|
| Unrank every therapy whose required result is unstated | Chosen where the result is rare or the drug harms without it. Rules version 3 adds KRAS G12C. |
| State the condition of endocrine therapy in the headline | Rules version 2, because chemotherapy would lead for most breast cancers if it were only unranked. The suggestion was still wrong for the others. |
| Escalate breast cancer without a hormone-receptor result | Commit 7d33cc43, unless a prior endocrine drug or an ESR1 mutation implies the result, or a matched finding selects another therapy. Of 20,000 synthetic queries (seed 1), 15.3% escalate for this, and 5.3% lose the row of the G12C class. Undone: it escalated whatever the evidence was, and took those queries out of the benchmark's tail. |
| Compare endocrine therapy, and escalate only if it leads | Chosen in rules version 3. A chemotherapy that beats it is right under either result. |
| Let matched patients' results decide on immunotherapy in lung cancer with a driver | Rules version 1. With a RET fusion it led on 10 patients in one of two cohorts, so the bar now holds for a matched finding too. |
| Make irinotecan a backbone | Not built: it would rank FOLFIRI with bevacizumab after FOLFIRI. A backbone can name its partners instead. |
| Unmatch a second finding whenever its therapy stays rankable | Built first. It dropped T790M beside L858R, and the question escalated. A second preferred variant of one gene now stays. |
| Broaden until a row can be ranked | With the new bars, a first-line gastric patient reached any line and got second-line therapies. An ample row that its partner unranks now ends the broadening. |
| Compare any lone eligible therapy with the barred ones | Built first. A taxane row of 5 patients was suggested for a BRCA2 loss, and ended the broadening. Such a row now needs 20 courses. |

## Results

Right, needless and wrong answers. The questions are the same in all three cohorts, and each cohort led to a fix. Only the third was measured with all of them.

| cohort | therapies | before | after |
|---|---|---|---|
| 1 | 12 | 106, 71, 15 | 133, 56, 3 |
| 1 | 47 | 106, 71, 15 | 131, 57, 4 |
| 2 | 12 | 101, 76, 15 | 127, 60, 5 |
| 2 | 47 | 106, 71, 15 | 130, 59, 3 |
| 3 | 12 | 101, 80, 11 | 124, 65, 3 |
| 3 | 47 | 109, 72, 11 | 129, 60, 3 |

"After" includes the changes of the posterior; the gain of each change alone was not measured.
Three wrong answers in each run suggest a therapy and state its unconfirmed condition. Rules version 3 bars those three in the tests of the assessments; the trial was not repeated. Most remaining escalations have small rows or close rates.

## A warning is not enough

Until rules version 4, only endocrine therapy in breast cancer escalated when it led. A checkpoint inhibitor without PD-L1, a BRAF inhibitor for a gene without its variant, and a network's own `requires` only warned.
One function now gives both the warning and the veto, so they cannot differ. A regimen had also lost the veto of every drug but one. The share of queries that now escalate was not measured.
