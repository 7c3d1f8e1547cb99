# Tables of treatments beside tables of patients

## Problem

England's SACT data set has one row per drug and day and no death. GENIE BPC has up to five drugs in a row, and its diagnoses and deaths in other files. Each needed a program that wrote a case file.

## Options

| option | result |
|---|---|
| a reader for each source | Two more sets of rules for ids, dates and lines, and none for a third source. Not built. |
| name each file's role in the mapping | A monthly submission would change the mapping each month. Not built. |
| join by header into the rows of a case file (chosen) | Every rule and review item of the case file applies. The sources differ only in a mapping file. |

A wrong guess: that the case file's columns would suffice. The simulated patients of the genieBPC package showed two gaps. The drugs' ends count from the diagnosis
but the death from the birth, which gave `origin_day`. The behavior has its own column, and without `behavior` 514 drug records had no cancer type; with it, 22.

## Checks

The package also has each regimen's own survival and time to the next treatment. Of 241 courses that match one regimen by their drugs, 240 have its `alive_12m`, and 226 its `no_next_treatment_6m`.
In 14 of the other 15, its next regimen starts within 182 days and the importer sees no new line. Maintenance and added drugs would explain that, but the rows were not examined.
No public file of SACT was found, so its mapping follows the columns in tvs-sde/oxford-omop-data-mapper and the route codes of the NHS Data Model and Dictionary.

Comparing every field of a course across the formats found an older bug. With one row per drug and an empty next-treatment column, only a regimen's first drug entered the later courses' earlier lines.

| patients | rows of doses | CPU seconds | peak MiB |
|---|---|---|---|
| 100,000 | 0.6 million | 5.9 | 657 |
| 200,000 | 1.2 million | 9.2 to 10.1 | 1,228 to 1,241 |
| the same as one case file, previous release | 1.2 million | 7.7 to 10.2 | 1,278 to 1,292 |
