# The strata of a consultation, and the indications of regimens

Real figures derive from MSK-CHORD (CC BY-NC-ND; Jee et al., Nature 2024), one hospital hashed into 20 sites.
All questions, rules and gradings are model-labelled. No clinician has reviewed them.

## Problem

Method 6 asks once, so the groups that it asks for must follow from the profile alone. The ladder could try a narrow profile and retreat; a plan cannot.
The rules also let any listed regimen lead in any line: regorafenib on 8 first-line courses, or platinum with etoposide in untreated prostate adenocarcinoma.
Method 6 makes that worse, because it lists options where method 5 escalated.

## Questions

They were written before any outcome was read: 200 later-line patients drawn from the records, 28 standards of care with the expected drugs, and 98 hard board questions.
A board question has a pattern of acceptable rows and one of misleading rows. Every second question of each set was unseen until the design was fixed. Both halves share cohorts, so the unseen half is not independent.

An answer is usable if a suggested row or one of its first three options is acceptable, and neither a suggested row nor the first option misleads.
That is a mechanical test, and it is easier than a reader's judgment: it ignores the figures and the wording. Method 5 has no options, so only its suggestions can pass it.

| tuning half + unseen half | 387e735d | method 6, with the outcome at 6 months | method 6, with life tables |
|---|---|---|---|
| patients with a suggestion | 43 + 40 | 50 + 39 | 51 + 46 |
| with a suggestion or options | 43 + 40 | 96 + 94 | 96 + 94 |
| standards right | 5 + 5 | 10 + 5 | 7 + 8 |
| wrong | 0 | 0 | 0 |
| listed | 6 + 5 | 12 + 13 | 12 + 13 |
| board answers usable | 10 + 6 | 42 + 40 | 42 + 40 |
| misleading | 3 + 3 | 0 + 0 | 0 + 0 |
| budget points of the 200 patients | 15,832 | 5,561 | 3,524 |

The plan and the rules were tuned on the middle column, where the gain in suggestions and right standards appears only in the tuning half. They did not change for the last one.
The life tables moved each half by three standards, in opposite directions, so a difference of that size says little. The options and the cost are the sure gains.
Without life tables, the strata of the other endpoint cost 2,110 of the 5,561 points.
Each figure is one run on a fresh cluster, with the line stated and no `after`. The 51 suggestions have 12 distinct leaders.

## The plan

The first plan reused the ladder's steps: each variant's class, the parent type, and both findings if each has a standard of care.
On the tuning half it gave 42 suggestions, 8 right standards, and 3 misleading board answers, for 4,419 points. The changes below together gave 50, 10 and 1, for 3,578 points.
They were measured together, so each gain is attributed from the answers that changed.

| change | cause | gain in the tuning half |
|---|---|---|
| A hotspot is matched as its group: RAS in bowel cancer, PIK3CA and ESR1 in breast cancer | No site had three patients with PIK3CA N345K in a line | 6 patients, 1 standard |
| A second finding is matched only if the rules need it | L858R with T790M, and MSI-high with BRAF V600E, left too few patients for osimertinib and pembrolizumab | 1 standard, 1 board answer |
| PD-L1 and TMB are not matched beside other findings | TMB-high made a checkpoint inhibitor the only possible leader | 1 patient |
| A usual KRAS mutation of a pancreatic cancer is not matched | It made daraxonrasib, which no record has, the only possible leader | no change of grade |
| Parent types are listed | The ladder's default gave a NUT carcinoma the options of lung adenocarcinoma | none; found on synthetic records |
| Further indications, as for a fluoropyrimidine alone | Capecitabine was the first option in pancreatic cancer | 1 board answer; 2 patients gained and 1 lost |

A wrong guess: `unless_matched` lets the counted patients decide where a finding lowers a drug's benefit. Borrowing broke that, and listed pembrolizumab for EGFR L861Q on other patients' results.
A matched ECOG 2+ had the same flaw for FOLFIRINOX. Such a row now has `needs_match`, and borrows nothing.

A lone finding that no rule knows stays matched, although dropping it would give more suggestions. It can be the rare variant that changes the best therapy.

Rating a finding reads the rules of every row, so a plan took 506 µs. With the ratings cached, it takes 8 µs. A report with two selecting findings also needs one assessment.

### `after` or the line

| 100 patients of the tuning half | suggestions | with options | same first option as with the line |
|---|---|---|---|
| the stated line | 50 | 97 | |
| no line; `after` proposed from the prior therapies | 30 | 85 | 54 |
| no line; lines 2 and 3 as strata | 52 | 97 | 88 |

So a stated line is never replaced, and `after` is no longer proposed. A clinician can still enter it. Larger sites would lose less to its floor of 5, which is not measured.

### Castration resistance

`CRPC` is a finding that sites can record and a profile can match. The diagnosis `mCRPC` does not imply it: a plan cannot know whether the sites record it, and where they do not,
the strata with the finding would be empty, and nothing could be suggested. These records lack it, so its gain is not measured.

## Indications

| option | result |
|---|---|
| More negative predictors in rules.toml | Rejected. The ladder reads them, and a saved consultation is read by deriving its steps again |
| Allow a row only where an entry lists it | Rejected. There are 26 lists, and no source was at hand for most older regimens |
| **A separate file, applied after the other rules** | 42 entries, each with a source that was read. The steps of 25,990 random profiles equal those of 387e735d, and a test pins 600 more |

Three vetoes became conditions, because an objection removes a row from the options: a relapse late enough after an adjuvant course, ovarian suppression before the menopause, and a HER2 score for trastuzumab deruxtecan.

A first version barred the class `platinum` in prostate cancer, and two tests of queries by class failed. Entries now name drugs, except where the whole class is meant.

The Python port of the rules was deleted first. It read the same files, so it was no independent check, and each change would have been written twice.

## The regimen lists

`other` is the largest row in 145 of the 200 answers. More rows would not change that.

| list | courses | in `other` | with a trial drug | distinct sets of named drugs | the ten most frequent sets |
|---|---|---|---|---|---|
| breast | 14,365 | 4,582 | 1,266 | 1,153 | 487 |
| non-small cell lung | 12,731 | 4,346 | 1,802 | 840 | 494 |
| colorectal | 11,705 | 1,724 | 498 | 431 | 226 |
| prostate | 9,046 | 1,420 | 696 | 361 | 140 |
| pancreas | 5,011 | 1,155 | 520 | 215 | 235 |

Fifty more rows would move 12% of those courses, and many of those sets look like artifacts of a switch, such as erlotinib with osimertinib.
The lung and breast lists are full, and packets name a row by its index, so the lists are unchanged.

33 of the 200 patients were at first refused, nearly all for an unnamed trial drug among the prior therapies. That is now accepted. The comparison above omits such drugs, so that both binaries answer.
