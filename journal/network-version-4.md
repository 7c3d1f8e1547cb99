# Network version 4: one format revision

## Problem

Method 4, regimen rows, `after`, `ecog`, withheld packets, follow-ups and attestation each change a packet, a key or a stored record.
Each earlier revision left a permanent reader behind, so these changes share one.

Several wrong answers cannot be fixed at the coordinator, because a version 3 packet lacks the fact that decides them:

| wrong answer | missing fact | what method 3 guessed from |
|---|---|---|
| narrow intervals for therapies that are confined to some cancer types | the counts by cancer type | a support estimate from the overlaps |
| bevacizumab leads with the results of lorlatinib | which therapies were given together | similar counts |
| platinum leads by survival, which later therapies earned | the outcome at 6 months | nothing |
| a glioma query omits IDH inhibitors; an unused therapy escalates | whether the target rule left courses out | a table of usual targets |
| "too few matches" where no site records the endpoint | why a site abstained | nothing |

## Decision

The site states each fact. Everything new is optional, so a version 3 packet is a valid version 4 packet, and a site needs no import before it answers.

### Profile and key

| field | reaches sites | meaning |
|---|---|---|
| `qualifiers` | no | vocabulary terms that the grammar accepts and no record holds, such as `brain metastases` |
| `context_cancer_type` | no | the patient's own type, where broadening replaced `cancer_type`. Clinical rules and the estimate use it |
| `therapy_level`, `after`, `ecog` (planned) | yes | named fields after the five positional ones: `LUAD\|EGFR\|IV\|\|response\|after=osimertinib\|level=regimen`, sorted by name |

A profile without the planned fields keeps its key, so catalogs, ledgers and audit logs stay valid.
An answer's `not_matched` lists the qualifiers, then `prior therapy: NAME` and `context: FINDING`.

### Packet

The version 3 encoding is followed by sections, each with a tag and a length, in ascending order. A site sends them from network version 4 on.

| section | field of `evidence.Packet` | content | disclosure rule |
|---|---|---|---|
| blocks | `Blocks` | counts of a child type (of a tissue, if the profile has no type), with at least 10 patients | each block, and the total less its blocks, passes the guard and the budget like a packet |
| earlier endpoint | `Earlier` | with `alive_12m`: the counts of the same profile under `no_next_treatment_6m` | it is that profile's packet, guarded and charged as such |
| partners | `Partners` | sparse: of therapy a's counted courses, how many included therapy b. No outcomes | a function of the packet's own courses |
| exclusions | `Excluded`, `MostlyAltered` | a bit per therapy: the target rule left out at least a floor of patients; most matching patients have the target altered | must tell no more than the packets for that gene would |
| rows (planned) | | at regimen level, the indexes of the rows with courses; the arrays then hold only those | |

A section that the guard or the budget does not allow is left out, and the totals are still sent. [packet-sections.md](packet-sections.md) has the rules as built, and their cost.

An abstention gets a reason: none, `endpoint_not_recorded` (a property of the whole site), or `withheld` with a bound.
For the last, a request carries the smallest new packet that the query needs ([withheld-packets.md](withheld-packets.md)).

### Evidence file

A stored course will keep its drugs, the drugs of its earlier lines and its ECOG, so that regimen lists can change without an import.
Refined profiles are enumerated at import, after all unrefined ones, with a second catalog table. The guard's history becomes incremental.
These go into the same file format version as the decisions on blocks.

### Answer

`answer` selects a method by its version, behind one interface. Versions 1 to 3 are frozen packages. Version 4 is
`Summarize → Fit → Decide`, and contains no drug or gene name: the packets document records what the clinical rules said about each therapy,
with the version of the rules, so a later correction of a rule changes no saved answer.

A [follow-up](follow-ups.md) is a further answer under a derived id, so the first answer keeps its bytes. An attestation signs audit log entries on request, so no packet is signed.

### Upgrade

The oldest network version is 3. Until `network raise-version`, coordinators decide by method 3 and sites send no sections.

## Options that were not built

| option | why not |
|---|---|
| A second gather for the earlier endpoint | It doubles the requests of a survival query, and the two gathers can hear different sites |
| A table of usual combination partners alone | The same class is an add-on in lung cancer and a monotherapy in renal cancer; only the records say how it was given |
| Regional sums in place of packets | The store needs the packets anyway, and the entry's work per site is 4% of a query |
| Refining a profile on demand | Subtracting two packets isolated 44 to 195 patients in simulation |
