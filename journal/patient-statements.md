# Patient statements in any field

## Problem

The [third board trial](third-board-trial.md) had 5 of 25 questions refused. Two vocabularies described the patient: the modifiers of a cancer's name, read only in the diagnosis,
and the conditions, read only among the findings. A clinician cannot know which field takes `premenopausal` and which `LVEF 40%`.

## Options

| option | result |
|---|---|
| Add each reported phrase to the other vocabulary | Not built. `cisplatin ineligible` had been added so, and the next trial found the next phrases |
| Read every modifier of a name among the findings | Not built. `primary`, `limited`, `high grade` and `de novo` also describe a specimen or a variant |
| **Mark the modifiers that are about the patient, and read them and the conditions in both fields** | Built. A test requires it of each qualifier that a clinical rule reads, other than subsites and the terms of other fields |
| Make `adjuvant` a modifier of names | Not built. Imports share those, and would count a course with that diagnosis as advanced. Only a query's diagnosis loses its patient statements |

A term keeps the cancer types of its modifier. Otherwise `hormone refractory` would state a failed androgen deprivation in breast cancer, which leaves endocrine therapy ranked.

## What failed

- Cutting a grade from a diagnosis read `follicular lymphoma grade 4`, and would hide a grade that selects a subtype. A grade and `metastatic` stay with the grammar of names.
- A statement on its own line was taken for an unread heading, and blocked the findings below it. That had held for `ECOG 1` too.
- `(class 2)` is a mechanism beside a change of BRAF, and "likely benign" on the IARC scale. It is read only for BRAF.

## Corrections

`(loss 2)` was one of a kind: `no brain metastases` got `no BRAF metastases`, and `stage IV` got `STAG2 IV`. The form now parses each correction before it offers it, and a word of under six letters may differ by only one.
A corrected diagnosis was replaced by its code, which dropped `platinum resistant` from a text with a typing error. It now keeps its words if they give a qualifier.

## A blind trial

A model wrote 25 referral cases without seeing this work, and asked them as board lists. **They are model-labelled.** 13 could be asked before these changes, and 20 after them.
The worst answer suggested FOLFIRINOX for ECOG 3: the score became `2+` without a trace, and a matched ECOG lifts the rule against triplets. It is now the qualifier `ecog 3+`, with an objection, also in CDS Hooks.
`platinum-sensitive relapse`, `completely resected`, `KPS 80` and `IV M1d` are read since then. Published tables put KPS 70 at ECOG 1 or 2, so it is refused with that cause, and `first recurrence` is line 1 or 2 depending on the cancer.

## The level of the other endpoints

A consultation chose between classes and regimens by the queried endpoint alone. Without figures there, it showed classes, and TCGA's glioblastomas appeared without temozolomide.
The other endpoints now take the same test, which reads no outcome. A broader step without figures asks two more queries for that, in the same round trip.
