# A check of the importers with known counts

## Method

68 invented exports of 120 patients, a third of whom die on day 150, went through `site check`: directories of tables, case files, FHIR with German profiles, and OMOP through the query in PostgreSQL.
Each differs from a control in one way. Most case files and three FHIR exports also went through the previous release. Three exports were imported into a local cluster, whose packets had the true 80/120.
A separate simulation wrote case files of 150 and 2,000 patients with known survival, and varied the interval of the contacts and the loss.

## Found and fixed

The counts are those of `alive_12m`, whose true value is 80/120 unless stated.

| export | before | after |
|---|---|---|
| a list of deaths without the ids' leading zeros, with other ids, or empty | 120/120 | refused |
| a table of deaths with `tumor_id` has the death at another tumor | 100/120 | 80/120 |
| such a table lacks half of the patients; or a table that does so writes survivors as 9999-12-31 | 100/120 | refused |
| a hospital's `alive` in one file, and a register's `dead` in a later one | 100/120 | 80/120 |
| the treatments have a last contact, and the register dates a death by its own | 72/120 | 80/120 |
| the register's file is not read, beside `"treatments"` and `deaths_complete` (`no_next_treatment_6m`) | 120/120 | refused |
| the status is 0 or 1 and unanswered, and the contacts end with the last dose | 0/40 | withheld |
| the status is 0 or 1, without a column of deaths; the previous release imported the responses | refused | imported |
| FHIR: 40 patients whose last record is the vital status "lost" | all 40 are successes | withheld |
| FHIR: a death is only the German discharge reason 07, or a Condition for the cause of death | 100/120 | 80/120 |
| OMOP: an unread laboratory result follows the last visit, two years after the start | refused | 80/120 |
| a registry with yearly contacts declares `"follow-up"`; the true rate is 61% | 71% | withheld |

## Decisions

- **Differing rows of the tables become further rows of the patient**, and the case file's rules combine them. Refusing them would refuse any register beside a hospital's own contacts.
- **A list of deaths needs no minimum share of treated patients**, because it can be that of a whole hospital. So only a list without any, or with respelled ids, is refused. A list in which some ids are from another system is not found.
- **Unknown statuses are recounted in both directions.** As deaths they could not move a rate of 0%, so the export that had only deaths left passed.
- **A longer limit than 90 days for a late death was not built**, because it would count more deaths of patients who have really left. The rate with every recorded death and no other event is an upper bound
  under any interval, so the check compares with that. It withheld none of 40 exports with random loss of a third a year and contacts every 60 days.

| days between contacts, with `"follow-up"` declared | 150 patients, true 57% | 2,000 patients, true 61% |
|---|---|---|
| 60 | 58% | 61% |
| 120 | 63% | 66% |
| 182 | 65% | withheld |
| 365 | withheld | withheld |

So a bias of 5 points plus the allowance for chance remains. Without the declaration, none of these intervals was over 4 points off, and none was withheld.

## Cost

`site check` of 40,000 patients in two tables, three runs on two cores of a busy machine: 0.43 to 0.58 CPU seconds and 77 to 79 MiB before, and 0.58 to 0.59 and 86 to 102 MiB after. The check of censored deaths came later, and is not in these figures.

## No fault found

Of 114 respelled copies of two tables (separators, line ends, titles, dates and so on), each gave the original's counts, a refusal, or a difference that its changed value explains. No export crashed the program.
