# ICD codes and OMOP databases

## Problem

Registries and warehouses code diagnoses in ICD-10 or ICD-O-3. Every such code, even `C61`, needed an entry in the mapping file.

## What a site without a morphology means

| option | `C61` | drawback |
|---|---|---|
| the organ's usual histology | `PRAD` | small cell carcinomas enter the rates of adenocarcinoma, and nobody sees it |
| a required review item | dropped | an export with only ICD-10 codes is still refused |
| the organ, with an optional review item | `PROSTATE` | queries for a histology miss the course |

The last was chosen, because it states nothing that the record does not. The options were not measured on real records.

Three things that look simple are not:

- ICD-10 and ICD-O-3 share their site codes, and a case file does not name its system. `C22.0` and `C22.1` mean more in ICD-10, so they are review items.
- A code of the NCI Thesaurus, such as `C3411`, has the form of an ICD-10-CM code without its dot. In FHIR the coding's system decides. The first version read such a cell of a case file as ICD-10-CM, which made the thesaurus's melanoma `C3224` a cancer of the larynx. It is now a review item with a suggestion, at the cost of one review for hospitals that omit the dot.
- A billing code used to have no type, and joined any cancer with its site. With a type, `C16.9` would be a second cancer beside a gastric GIST, so an organ code of a visit still joins by site.

## Sources

The crosswalk is model-labelled, from the model's knowledge of WHO's ICD-10 and ICD-O-3 and of ICD-10-CM. Its targets are checked against the OncoTree vocabulary by a test.
Only parts were compared with public tables, of which excerpts were available:

- the leukemia and lymphoma morphologies with SEER's AYA Site Recode 2020 (seer.cancer.gov/ayarecode/aya-2020.html);
- the sites of the head, the digestive organs and the thorax with the site recode at health.state.ok.us/stats/Registries/cancer/primarysite.shtml.

The ICD-10 codes from C81 on, the ICD-10-CM extensions and the other rules were not checked against an official table.

## OMOP

[Records instead of a case file](omop-records.md) has replaced this design.

The query reads `drug_exposure`, not the `episode` table. Episodes hold regimens and lines directly, but each hospital derives them by its own algorithm, if at all.
Drug periods let the importer apply the same rules as for FHIR. The cost is that intent is unknown. Counting adjuvant courses would raise both landmark rates, so a course needs a sign of advanced disease.

The first query took the most frequent code of a category, which chose between `C92.0` (AML) and `C92.1` (CML) by the number of visits. It also counted a drug from years before a lymphoma as its first line. Both have a test patient now.

The column names follow the 5.4 DDL in OHDSI/CommonDataModel. The form of the names of protein variants in OMOP Genomic was not checked; a name of another form becomes a review item.
