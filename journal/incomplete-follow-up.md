# Incomplete follow-up

## Problem

A prescribing system has no contact after the last dose, and gets its deaths from a register. The landmark rules dropped its survivors
and counted every death. Four such sites suggested a therapy with 52% survival over one with 72%. Two checks existed, each for one sample:
FHIR patients without any Encounter, and a share of presumed successes in the whole export. The second also withheld complete calendar exports with few years of accrual.

## Options

| option | result |
|---|---|
| count a death only within 90 days of a contact | Right if patients leave at random. A last dose is informative, so it is used only after the declaration `"visits"` or `"follow-up"`. |
| infer a register from late deaths, and extend the survivors | A partial linkage looks the same, and would then overstate survival. Late deaths only tighten the limit. |
| withhold only the affected therapy | The other therapy then leads alone. The endpoint is withheld for the whole export. |
| require a declaration from every export | Every released mapping would lose its endpoints. |
| recount the short follow-ups under each open explanation, per group (chosen) | One table of counts per explanation serves both binary endpoints and the life table. |

## Day offsets

The first version recounted every short follow-up of an export without a calendar as lost. The largest distance of any group, after the allowance for chance:

| records | survivors lost: `alive_12m`; life table | deaths unrecorded: `alive_12m` |
|---|---|---|
| TCGA, 157 sites | 8 points; 36 | 71 |
| MSK-CHORD as 20 sites (Jee et al., Nature 2024) | 7; 12 | 27 |
| MSK-CHORD as one site | 18 | 41 |

CHORD's were new drugs such as elacestrant, whose patients are not lost. No limit separated them from a loss that reverses a ranking.
Recent starts fill both halves of an interval alike, and a last dose does not, so the check for offsets uses the excess of the first half.
With it, no site of TCGA, of CHORD (also as one site) or of 30 from `oncopool synth` loses an endpoint to these checks.
For unrecorded deaths no such signal exists, so offsets keep the earlier rule of 15% and 100 courses.

## Limits of 5, 10 and 25 points

They are judgments and were not fitted. An answer treats 2 points as equal, and ordinary loss of 5% with 40% deaths moves a rate by 2.
The share of lost courses is taken at the lower end of its Wilson interval, at 3 standard errors for a group and 1 for the whole export.
Otherwise one of a large hospital's hundreds of regimens would withhold everything by chance.

A wrong guess: that late deaths could be counted once for the export. A therapy of 30 courses among 2,000 then went unnoticed, so they are counted per group.
With day offsets, those 30 courses are still below the allowance for chance, and 80 are found.

## The export's end

Extending a survivor needs the register's last day, which an unattended refresh should not have to declare each month. The latest deaths are a lower bound,
but are known only after the last row. A second pass would double the time. So survivors are extended to today, and the check then removes each outcome
whose landmark follows that bound. The same step serves a group of recent starts. It needs 20 bytes per course until the end of the read.

## Simulation

`TestIncompleteFollowUpGivesTrueRatesOrNamesTheCause` exports 1,000 patients with known deaths in seven ways. With calendar dates, all six incomplete
exports are withheld with their cause, and the four that a declaration describes then come within 3 points of the true `alive_12m`. With offsets, each is withheld or within 10 points.

The life table is less exact. With `"visits"` or `"follow-up"`, and about 45% of the patients lost within a year, it ended 4 to 5 points too low for one of the two therapies.
Two things can cause that, and were not measured apart: a death counts up to 90 days after the last contact, and a course needs 91 days and an outcome of `alive_12m` to be at risk at all.
Giving survivors the same 90 days would remove the first. It was not built, because a patient who left at once for treatment elsewhere would then be a success.

Four sites of a local cluster, with 400 such patients each, gave the same picture. The complete export and the four declared ones suggested the therapy with the higher survival.
The six undeclared incomplete ones escalated: five were withheld at every site, and random loss beside a register at three of four.

## Cost

`site check` of 200,000 patients, alternating with the previous release on three cores of a busy machine. CPU seconds and peak MiB:

| export | runs | before | after | after, 100,000 patients |
|---|---|---|---|---|
| case file with dates | 5 | 4.0 to 5.0; 332 to 341 | 3.9 to 4.9; 318 to 338 | 1.8; 208 |
| cBioPortal study without copy numbers | 3 | 9.5 to 10.4; 578 to 589 | 9.8 to 10.3; 581 to 591 | 4.3; 317 |
| FHIR, with that reader's own changes | 1 | 127; 1,558 | 124; 1,303 | 58; 701 |

The log first cost 5% of the time and up to 5% of the peak of a case file. Histograms in arrays instead of maps, and reusing two buffers per patient, took that back; they were not measured apart.
Releasing each row's dates early gained nothing measurable.
