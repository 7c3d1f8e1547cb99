# Reading hospitals' exports

## Problem

The first reader took one clean CSV layout. Hospitals have spreadsheets, cBioPortal studies and mCODE FHIR, and the last
two hold neither a network therapy nor a RECIST response. A wrong guess changes a pooled rate, and nobody downstream can see it.

## Decisions

| question | options | choice and reason |
|---|---|---|
| unmapped term | guess from a built-in drug list; drop the row; refuse | Refuse, and print the missing entries as TOML. Dropping is biased: with "worsened" mapped and "improved" not, every imported course is a non-response. The drug list only fills in suggestions. |
| outcome not evaluable | non-responder; drop | Drop and report, with a mapping entry for the other rule. SUMMIT is 4/19 = 21% one way and 4/25 = 16% the other. An empty cell is often a course that has had no scan yet. |
| several tumor samples | union; first; ask | Ask. In SUMMIT one patient has 6 samples, and `BRCA2:R2520*` is in three of the later ones and not in the first. The files have no dates. |
| variant reported absent | `wildtype`; nothing | Nothing: the absence of one variant says nothing of the rest of the gene. |
| FHIR line of therapy | count earlier courses; unknown | Unknown: an export that starts at referral would turn third lines into first lines. |
| FHIR library | generated R4 structs; one struct of the elements in use | One struct. The reader needs about 25 elements of 6 resource types. |
| combinations | a new packet field; a mark in the report | Report only. A packet field would change the stored formats and add cells to protect. |

The 28-day and 180-day periods of FHIR courses are conventions that were not fitted to data. The only sample has 7 fictional patients.

## Speed of the case file reader

CPU per row, reading synthetic files in one process, old and new alternately on a busy 32-core machine:

| version | rows | old, µs | new, µs |
|---|---|---|---|
| with header search, mapping and new checks | 344,330 | 2.8, 3.1, 3.2, 2.9 | 3.2, 3.7, 2.5, 3.4 |
| and the course slice sized from the file's size | 1,480,289 | 4.5, 3.8, 3.9, 3.0, 3.8 | 2.1, 2.0, 2.0, 2.2, 2.0 |

The first version was about 7% slower, within the noise. Growing a slice of pointer-heavy courses had cost more than all new checks.

## Bugs that rewritten sample files found

Samples were rewritten in about 280 ways that people and spreadsheets save files. The case file (62 forms) and the
mapping file (30) had no silent misread. The other inputs had four:

- A therapies file with CR line ends became one therapy, with every other therapy as its target gene. So did
  `platinum taxane` on one line. CR now ends a line, and an unlisted target gene must be in upper case.
- A mutation file with CR line ends was one header row, so every mutation vanished. CR had been handled in the CSV reader only; it moved to where files are opened.
- A mutation file with only a header imported as "no mutations". It is now an error.
- FHIR dates such as `01/02/2020` were compared as text and the courses dropped. They are now an error.

Reading the old code found more of the kind: `none`, `T790M` and `EML4-ALK` were each accepted as an unlisted gene.

The mCODE sample showed that one drug has a code per strength, so the first report asked for doxorubicin twice. Keys now also match a product's ingredient.

The first fuzz runs made about 5 executions in 15 s, because the fuzzer spent the time minimizing. Use `-fuzzminimizetime 1x`.

## A hospital without cases

A case file with only a header was an error, which stopped `cluster up --cases` and kept a new hospital from enrolling. It now imports
as 0 patients. The check for mass removal ignored fewer than 3 removals, so it also had to refuse any export that empties a site.

## FHIR was the slowest path

Timing every path besides the query (`tools/paths`) found no growth worse than linear, and one outlier: a bulk export of 50,000 patients (458 MB)
took 28 to 34 s to check, against 0.5 s as CSV. Each line was unmarshalled twice, first for its type, on one core. It is now unmarshalled once, and
batches of 1 MiB are decoded in parallel and added in order, so that the newest duplicate and the first error do not depend on scheduling.

| `site check`, `GOMAXPROCS=3` | old | new |
|---|---|---|
| 2,000 patients, alternately, on 3 cores that another job also used | 1.21, 0.99, 1.27 s | 0.69, 0.80, 0.88 s |
| the same, on any core | 1.00, 1.05 s; 1.1 to 1.2 s of CPU | 0.62, 0.58 s; 1.1 s of CPU |
| 50,000 patients, three runs of the old and then three of the new | 28 to 34 s; 1,516 MiB | 12 to 16 s; 1,706 MiB |

The reports were identical for 2,000 patients. The old runs at 50,000 shared their cores with a browser test, so that row overstates the gain.
The two changes were not timed separately. The CPU time fell by 5 to 25%, so most of the gain is from the parallelism. Memory is not improved:
every used resource stays a full struct until the charts are built.
