# An independent check of the page

## Method

A model that had not written the page used it in headless Chromium, against a local cluster with the MSK-CHORD records
(Jee et al., Nature 2024) merged into 8 sites. All inputs were new, and model-written.

| input | checked |
|---|---|
| 37 board lists, with German, French, Spanish and Chinese headings, signs, and columns of results | the proposed roles, and each row's profile |
| one list of 18 patients, 6 without a line or a stage, with a reload while it was asked | the table against the saved answers, the CSV, the pack's page count |
| 9 of those answers, opened by a second clinician and asked again | that the saved profile is the same; one answer at 375 pixels; Recent |
| one link each for another hospital and for an auditor | the refusal; Verify and the packets of each stratum |
| 3 patients with 3 of 8 sites stopped, and then started | the escalation, and the follow-up in the table, the pack, the CSV and Recent |
| 5 withdrawals and 4 denials with other spellings, by the command | that the result names whom they affected |

No script failed, no view was blank, no answer stood under another patient, and no rate of a count under 20 was seen.
Not run: the officer's page, the CDS Hooks card, Firefox and `oncopool demo`.

## Fixed

| finding | cause | fix |
|---|---|---|
| `EGFR` under `- Biomarkers`, `!Mutations` or `Mutations = 0` was asked as altered, without a confirmation. | Only a trailing minus sign was a word of a heading. | A leading one, any dash, `!`, `=` and `~` are words too. |
| `Tratamiento previo` with "osimertinib hasta marzo", and `Comorbidities` with "DPD deficiency", were preselected as ignored. | Only a cell that parsed whole prevented that proposal. | A drug among other words, or a condition, leaves the column without a role. |
| A board row of options lacked "too few comparable patients received the targeted …" and would lack "counts that sites did not send could change this". | The row dropped the rest of the verdict, as a repetition of the options. | It has the whole verdict. |
| Pembrolizumab had 70% among patients "with or without MSI high". All of them had it. | The method borrows nothing for a therapy that depends on the finding. | The column says so. The board row, which had no description, has it too. |
| An answer said "matched on ECOG 2+" below rates of patients with any ECOG. | Without a matched finding only the borrowed column is shown. | The ECOG is then listed as not matched. |
| After a follow-up, the row, the pack and the CSV had the new verdict without its figures or cautions. | They rendered only the first answer. | The row adopts a changed follow-up. |

A mark in each cell that borrows nothing would be more exact than the column's description. It cannot be derived from
the answer: `targeted` also holds for an endocrine therapy, which borrows, and `needs_match` is only in the packets.

## Open

- A column of small numbers under an unknown heading, such as `Ligne` or `Prior lines`, is proposed as ignored. Each row names it as not read.
- `neuropathy` among the findings, and `chemo-IO` as a prior therapy, block their row.
- Under method 6 a warning still advises "Query again with ESR1 as a matched biomarker", although the form has no such choice.
- A therapy with about 410 patients in the line can be "seldom given", beside an option with about 10. The standing probably describes the patients with the finding.
