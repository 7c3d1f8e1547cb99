# Courses from drugs and dates

## Problem

Few exported courses have a recorded response, and most have drug names and dates. The importer knew no drug name, ignored dates in
tables, and stopped at the first odd cell. In studies it gave a course the findings of another cancer or of a later sample.

## Decisions

| question | options | choice and reason |
|---|---|---|
| misspelled drug | edit distance; listed spellings | Listed spellings. Afatinib and apatinib are one letter apart, in different classes. |
| unknown word beside a known drug | take the drug; take nothing | Nothing: "bevacizumab or placebo", "fluorouracil cream" and a new conjugate would be misread. |
| unknown drug in `regimen` | refuse; note | Note. TCGA has 443 such items, 143 of them "unnamed". `therapy` is a controlled column and still refuses. |
| unreadable finding | refuse; note | Note, but drop a targeted therapy's course if the text names its target, or it would count for tumors without it. |
| unreadable date | treat as empty; no outcome | No outcome: an unreadable death would be a success. Many of them refuse the file, because omitting deaths biases too. |
| day and month order | an option alone; infer per cell; infer per file | Per file. A cell keeps both readings until the end, so the file is read once. |
| substitution or maintenance | merge into the course; a course of the same line | Its own course, so that it has its own start and findings. It is no event for the earlier one. |
| two spellings of one id | refuse in the reader; check on import | On import. The reader's check was built and removed: it had no confirmation, and refused `AB1` beside `ab1`. |
| workbook library | excelize; a smaller streaming reader (not tried) | excelize, for the 1904 date system and its decompression limit. It adds 1.3 MB of allocation and 13 ms to each process start. |

The periods of 28, 90 and 182 days are conventions and were not fitted. Endocrine drugs get 272 days, since a 3-month depot alone exceeds the 90-day gap.
A substitution is limited to 182 days, or erlotinib followed a year later by osimertinib would be one line.

## Unrecorded deaths

[Incomplete follow-up](incomplete-follow-up.md) has replaced this rule for calendar dates.

Half the follow-up counts as a success. The first idea was to withhold an endpoint when a quarter of a site's successes rest on that rule.
Real sites exceed this: among TCGA's, `alive_12m` has 55 of 68, 17 of 45 and 29 of 94. The share that matters is also lower: with a third of the deaths
unrecorded and 43% inflated to 57%, we estimate it at 16%. So 15% gives a note, and withholding also needs 100 such courses, or without any death 20 (11 for `alive_12m`), or 3 in stage IV.
A smaller site with unrecorded deaths therefore still overstates survival. The thresholds were chosen so that no TCGA site is withheld.

## TCGA courses

All 157 files import without a mapping. Of 7,559 rows, 2,528 have no default therapy and are stored, 445 have no outcome, and 5 have only supportive drugs.
With the reference's drug classes, all 100 rows of expected counts are equal. With the built-in dictionary 7 differ, by 1 or 2 courses of taxane or
fluoropyrimidine, classes in which it knows more of the data's names (TS-1, Xyotax, "doxetaxol").

## Cost

Single runs on a 32-core machine with a load average of 60 to 80, so times are inflated. CPU seconds and peak MiB:

| export | patients | `site check` | `site import` |
|---|---|---|---|
| synthetic CSV with dates | 200,000 | 2.7, 176 | 20, 1,010 |
| | 1,000,000 | 11.6, 718 | 122, 3,469 |
| | 2,000,000 | 22.8, 1,300 | 264, 8,046 |
| study with a timeline | 200,000 | 9.0, 712 | |
| | 2,000,000 | 123, 7,206 | |
| workbook (rows) | 100,000 | 10.2, 406 | |
| | 1,000,000 | 114, 3,638 | |

The first version kept each course twice. On an undated file of a million patients, `site check` took 8.0 to 9.9 s and 805 MiB against the old reader's
3.7 to 5.1 s and 418 MiB. Compacting the courses in place and removing one map of patients took the dated file from 970 to 718 MiB, with no
measurable gain in time. The profile is mostly cache misses in the maps of findings and patients. Skipping the fold of cells with a digit took the large
study from 153 to 123 s.

Starting 20 synthetic sites (0.9 million patients) took 23 CPU seconds before this release, 61 with its guard and coverage tables on the same undated files,
and 91 to 126 with dates, because each endpoint has its own guard. `--dense-panel` stays off by default for the same reason: the profiles
grow with the square of a patient's alterations.
