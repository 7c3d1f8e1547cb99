# OMOP: records instead of a case file

## Problem

The query printed a case file, so every decision was a join or a pattern in SQL, and what did not match had no row. The report could not name
a diagnosis without an ICD code, a radioligand, an `episode`, or a conjugate that only the source value names. A suspected metastasis matched by its source code.

## Options

| option | result |
|---|---|
| extend the SQL for each case | It cannot use the drug dictionary or the mapping file, so a hospital could not answer what the query does not know. Not built. |
| export the CDM's tables as files | The importer would need the vocabulary's tables of tens of millions of rows. Not built. |
| the query prints concepts and records, and the importer decides (chosen) | The command stays the same. The records go through the account of codes and the timeline that FHIR uses. |

Equal records of one month are one row with the first and last date. That loses nothing for a gap of 90 days, and bounds the rows of a long stay.

## Measurements

Invented patients with two lines, about 45 records each, and a vocabulary of 100 concepts. PostgreSQL and the importer shared three cores of a busy machine; single runs.

| patients | version | query | file | `site check` | its peak |
|---|---|---|---|---|---|
| 50,000 | case file | 20 s | 13 MB | 1.3 s | 175 MiB |
| | records | 10 s | 99 MB | 3.0 s | 130 MiB |
| 200,000 | case file | 83 s | 53 MB | 5.3 s | 544 MiB |
| | records | 31 s | 398 MB | 11.5 s | 395 MiB |

Both gave the same counts. The query lost its windows and most of its patterns per row. A real vocabulary adds a fixed time that was not measured.

## Decisions

- **Tablets.** The first idea was to trust the type "administration" for products, and doubt it for ingredients. But a single tablet is no treatment under either, so the dates decide: only records on most days are administrations.
- **A progression alone is no response.** ETLs derive it from a new metastasis or line. As the only category, it would give every therapy a response rate of 0.
- **A SNOMED CT concept takes only the ICD-10 category** of the codes that map to it, and only if they share one. A mapping goes from the specific to the general, so a subcode would claim too much.
- **Episodes yield to exposures** if their regimen is unknown, because most are derived from those exposures.
- **A visit long after the death** leaves the outcome unknown. Either record can be wrong. The earlier test patient had such a visit by accident, and its death counted.

The fields were checked against the field list of CDM 5.4 in OHDSI/CommonDataModel, and the ETL's conventions against tvs-sde/oxford-omop-data-mapper.
The names of the Episode and Condition Status concepts are model-labelled; another name becomes a review item.
