# Unresolved terms go to a review file

## Problem

The table readers accepted every word that no rule listed as harmful. `FOLFOX; rescinded` counted FOLFOX, `Xenograft` was a tumor sample, and `T-AC` was read as TAC, which has another taxane.
Each trial added a negation rule, and each rule dropped some right course: `ingest/mapping` had grown from 1 regular expression to 44.
In the other direction, one new diagnosis in one row refused a whole monthly import.

## Decision

A term counts if it is a known code, is fully parsed, or has a mapping entry. Anything else is a review item, and its value is unknown.
The review file is the mapping file, with an empty value for each item, so there is no second format and no merge step.
A suggestion stands in the comment: as a value it would count without anybody reading it.
The check writes the file only with `--review FILE`, because the file quotes patient records and a check is documented to store nothing.

## Options tried

The corpus is the 368 exports of the public samples and the input cases, of which the previous release imports 337 without a mapping. We compared the two `site check --json` reports.

| rule for regimens | TCGA sites, of 157, whose counts changed |
|---|---|
| any unknown word makes the cell unresolved | 21. They list trial drugs beside known ones: `bevacizumab+temozolomide+unnamed` |
| in a list joined by `+`, one unknown word is a further drug, unless it contains a known name | 1: `ice+o-ice+ofatumumab`, and `chop+epoch`, whose shared drugs looked like a repetition |
| the same without that exception; two acronyms can share drugs | 0 (chosen) |

The case file's format defines `+` as joining drug names, so the unknown word's role is declared. `FOLFOX+rescinded` therefore counts FOLFOX, and reports the word.

We guessed that unknown words were the whole problem. They were not: `FOLFOX (5-FU only)` and `FOLFOX -oxaliplatin` have none.
Both name a part of the regimen again, so a partial repetition is unresolved. The first version also refused a list that simply has one drug twice,
which cost 30 of 256 taxane courses in one reference row. A repetition now needs an acronym, or a qualifier such as `only`.

The acronym rules first applied to imports only, so a query read `TC-H` as TCH. Both now use `drug.ResolveRegimen`, and the query's own four patterns are gone or shared.
Sharing the rules unchanged would have refused two ordinary prior therapies, `CAPOX, capecitabine maintenance` and `TCHP (docetaxel)`. So the items of a plain list do not qualify each other, and a taxane in parentheses explains its letter.
Reading every dash as a restriction failed on `pembrolizumab - Keytruda`, and checking each item alone on `FOLFOX - oxaliplatin, 5-FU, leucovorin`.
The lenient `drug.ParseRegimen` stays for the names of a network's therapies, because nodes of two releases must agree on those under one digest.

| limit | result |
|---|---|
| free text: 20% of the patients | refuses two real TCGA sites, with 21% and 29%, mostly for trial drugs |
| free text: 33%, from 20 patients | refuses none (chosen) |
| diagnoses, therapies, outcomes and settings: 5% | a judgment, not a measurement: no export of the corpus that imports has such a term |

With these, 72 TCGA sites have 268 items together, and the 100 sites of the other TCGA sample have none.

A property test inserts an unknown word into every text cell, and requires the report to name it. Unchanged counts would prove nothing, because the word can mean "not".
It found four study fields that we had overlooked: `OS_STATUS`, which was read by its first character, the variant's classification, `Event_Info` and the frame.
We first left `Annotation` and `Comments` open, as prose that differs in every row, so `Not confirmed by RNA` counted a fusion.
Their key is now one sentence without its genes and numbers. The corpus has no study with such prose, so the number of items in a real one is not measured.

We expected less code. The table readers, the mapping and the dictionary went from 86 regular expressions to 56, but grew by about 900 lines:
the review file, its limits, the declarations and the closed study fields outweigh the 256 lines of negation rules.

## Deaths

An export without a death withheld `alive_12m` from 11 courses with short follow-up, so a smaller site published only survivors. It now needs `deaths_complete`.
Without a mapping, that withholds the endpoint at 41 TCGA sites, with 136 of 5,794 courses, all successes. With the declaration, every count equals the reference.
We did not exempt an export whose patients were all seen after the landmark, because an export that omits deceased patients looks the same.

For `no_next_treatment_6m` we measured three ways to delete the remaining thresholds, on the 6,041 courses of the 157 TCGA sites.

| an export without deaths needs the declaration | sites withheld | their courses | successes |
|---|---|---|---|
| always | 35 | 164 | 147 |
| if over 15% of its successes end before the landmark | 7 | 64 | 55 |
| the same, from 20 such courses or 3 in stage IV | 0 | 0 | 0 |
| if an omitted death would make any course a failure (chosen) | 17 | 112 | 96 |

We first kept the thresholds, because the alternatives change right counts of ordinary files. A small export that omitted its deaths then overstated the endpoint, and
[no rule on the content](bugs/bug-small-export-without-deaths.md) can tell it from a complete one. The chosen rule asks exactly where the answer changes an outcome, and costs 1.9% of the courses until
the sites declare. It does not detect an export that omits its deceased patients and has followed all others to the landmark.

## Unknown headings

An unread column can say that a course was given elsewhere. Each unread heading is now an item of `[headings]`, and a note of every import until it is resolved.
It counts toward no limit, because most extra columns are harmless and an ordinary file must import. Guessing from the heading would need a word list,
and a column of yes and no is as often a smoker's flag.

## Size

A later search for redundant code found little. `deadcode` found nothing in the readers, repeated runs of five lines were import lists, and tests reach 98% of the grammar's blocks.
Three jobs stood twice: the regimen rules, the walk over a mapping file's syntax, and the terms of clinical significance. Merging them leaves the readers larger than in the previous release.
