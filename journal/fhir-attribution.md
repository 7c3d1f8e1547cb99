# Attributing FHIR facts to a patient, cancer and drug

## Problem

The first reader assumed mCODE's examples: one Condition per cancer, a reference on every fact and no stray resource. On synthetic exports
shaped like a health record system's, it gave bevacizumab for macular degeneration the responses of cisplatin, counted benign variants, merged
the patients of two servers, and gave a chart with one visit a second card that led with another therapy.

## Decisions

| question | options | choice and reason |
|---|---|---|
| one id, two resources | last wins; a namespace per directory; refuse | Refuse. Directories can also be resource types or export dates of one server, and a prefix that the importer invents would change with the layout. |
| a `next` link | note; always refuse; check the pages | Check the pages by `self` links or totals. Always refusing would reject a completely saved search. |
| manifest | file names; counts | Counts first, because download clients rename files. |
| visit diagnoses | ignore; equal code; same organ | Same organ. Billing codes vary between visits (C34.11, C34.90), and some exports have no problem list. |
| a dose of either of two cancers | leave out; give to both; undated for both | Undated for both. Leaving it out credits its response to the previous drug; giving it to both invents a next treatment. |
| reported medication | leave out; count; order only | It orders the lines and is no course. The treating hospital may be in the network too. |
| an order without an end | open forever; 180 days; a year if active | A year if active. Open forever credited a response of 2024 to an order of 2018; a shorter limit turns yearly renewals into restarts. |
| unknown drug without a cancer reason | skip; require a mapping for all; by stem | By stem (`-tinib`, `-mab`) or a known word. Skipping hid a new line, and a formulary has thousands of other drugs. |
| unread result on a card | note beside the answer; no query | No query if a therapy depends on the gene. The summary would otherwise still name the wrong therapy. |

The periods are conventions, not fitted to data. No export of a real hospital was available. The HER2, ER, PR and PD-L1 codes were checked
against mCODE's tumor marker value set. The other genes' codes were checked against public implementation guides and code lists, not LOINC itself.
A first draft took a BRAF code from one secondary list, and another source uses that code for a tuberculin test. Codes with only that source were
removed, or are only searched for and then read by their names.

## Cost

`GOMAXPROCS=3 oncopool site check` on the exports of `tools/paths/imports.py`, at a load average of about 55 on 32 cores. The 50,000 patients ran
alternately, and both versions counted the same courses and responses. The rules were not timed separately; a profile showed no single cause.

| patients | before, s | after, s | before, MiB | after, MiB |
|---|---|---|---|---|
| 10,000 | | 1.5 | | 112 |
| 50,000 | 7.0, 6.2, 5.9 | 8.5, 8.0, 7.8 | 307 to 324 | 354 to 369 |
| 200,000 | | 35.2 | | 1,454 |
