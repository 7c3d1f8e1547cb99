# Every coded record is read, harmless or a review item

## Problem

The FHIR reader reported an unknown word inside a record that it had chosen to read, but it chose those records by a list of codes and words. Everything else vanished.
With 40 invented patients in the form of a German registry export, that gave 35 successes in place of 30 for a death in a vital status, 40 courses in place of 20 for an adjuvant intent on a Procedure, and no response at all.
The note that Procedure is not read appeared for every surgery, so it said nothing. The OMOP query filtered in the same way.

## Decision

`mapping.ResolveStatement` gives a code with its value a meaning or a review item, for both formats. The meanings come from `[codes]` and from a list of standard codes.
The FHIR reader attaches them to the record as facts, and the chart treats a fact alike in an Observation, a component, a Procedure or an extension.
The list of resource types that can hold a fact became a list of those that cannot.

| option | result |
|---|---|
| report only the names that mention a death or a spread | not built: it is a list of harmful words, and fails for a code without a display or in another language |
| refuse an export until every code is answered | not built: the public mCODE samples have 38 such items, and an ordinary export must import |
| keep each unread record until its patient is known to have a cancer | not built: memory would grow with the laboratory results. The items are counted while decoding, for all patients |
| `social-history` and `vital-signs` are harmless categories | built and removed: a vital status can be filed there. Their numbers are harmless anyway |
| one item for each code | not built: `"Vital status" = "dead"` would apply to the living. A code's meaning needs an affirming value |
| one item for each code and value, merged above 12 values | 35,730 items for 5,000 laboratory codes with texts |
| the same, with one item for a laboratory test with a text, and one for each large group | one answer closes the 200 items of the test's 2,000 codes (chosen) |

An item alone leaves a wrong count in place. For a death, the reader can do better without knowing the code: an unread Observation is no contact, and one after the last contact ends the presumption of survival.
No such rule exists for a spread or a treatment, because any unread record would then withdraw every stage below IV.

## What the public samples showed

We first wrote the reader from the converter obds-to-fhir. The examples of the MII specification then showed a statement with the ATC codes of paclitaxel and carboplatin in one concept, which counted only for the taxane.
FHIR defines the codings of a concept as synonyms, but the codes of different drugs cannot be, so they are now a combination. The relation to surgery has three code system URIs across the two sources.

ATC codes and national names are in a file of their own, because a change of the dictionary changes the network's digest.
Each ATC code was compared with the German registries' list of substances or with the WHO's index. The first list lacks the antibodies' replaced codes, L01XC, which older records have.

Of the 267 names of the form `Name(synonyms)` in GENIE BPC's R package, the previous release left 187 unresolved. `Carboplatin(held)` has the same form, so the list must prove to be synonyms.
Requiring two known ones left 44. Accepting one in a list with bare commas and no item in lower case leaves 18, most with a suggestion.

## Cost

`site check` on two shared cores of an AMD EPYC, with the releases alternating. The mCODE export is that of `tools/paths/imports.py`, with 10 unread coded results per patient.
The registry export has 1.5 therapies, 2 surgeries and 6 laboratory results per patient. The previous release reads neither its Procedures nor its responses.

| export | patients | runs | previous: CPU-seconds | peak MiB | now: CPU-seconds | peak MiB |
|---|---|---|---|---|---|---|
| mCODE | 50,000 | 1 | 32 | 470 | 31 | 401 |
| | 100,000 | 1 | 66 | 856 | 61 | 733 |
| | 200,000 | 3 | 125 to 131 | 1,660 to 1,696 | 114 to 124 | 1,354 to 1,388 |
| registry | 50,000 | 1 | 15 | 306 | 21 | 429 |
| | 100,000 | 1 | 32 | 542 | 46 | 758 |
| | 200,000 | 3 | 63 to 65 | 1,039 to 1,124 | 89 to 93 | 1,413 to 1,538 |

A whole first `site import` of the largest mCODE export took 205 CPU-seconds and 1,661 MiB before, and takes 187 and 1,438 (one run each).

The first version took 136 to 151 CPU-seconds and 1,739 to 1,801 MiB for the mCODE export. These changes were measured only together:
a table of indexes in place of the map of records (31 MB of 170 at 50,000 patients), one resolution for each Observation, facts as an interned list in place of JSON, and the faster decoder for raw elements.
The registry export still costs 40% more time and a third more memory, since it keeps 6.5 records per patient in place of 3.5. Over a third of its heap is the interned references, which a therapy's records seldom share.
