# Network version 6 and method 6

## Problem

At 387e735d a consultation was a ladder of up to nine saved queries: 3.78 scatters on average, a p99 of 2 s at the peak, and a
suggestion for 35 of 200 real later-line patients. The query path paid for each request and each site separately.
A new method, a new packet and a new query path each change what nodes exchange, and each change alone would need its own
rolling upgrade. They therefore share one network version, and meet at the interfaces below.

## A consultation

It is one scatter, one decision and one save. Each package knows only its neighbors.

| step | package | input | output |
|---|---|---|---|
| plan | `method/definition` | the patient's canonical profile | `[]profile.Stratum`: a profile and a role for each |
| ask | `platform/wire`, relay, site | one request with a **part** for each stratum | one reply of each site, with all its parts |
| merge | `method/gather` | whole replies | a `[]evidence.SiteResult` for each stratum |
| decide | `method/decision` | those, and what the clinical rules say about each row | the answer's members, and the advice to wait |
| save | `method/answer` | the inputs and the members | both documents, and the stored record |

### Roles of a stratum

| role | findings | line | rule |
|---|---|---|---|
| `own` | the patient's | the patient's | Without a line, each possible line has one. |
| `adjacent_line` | the patient's | 3 for line 2, and 2 for line 3 | |
| `any_line` | the patient's | any | A site answers it only if it has no packet for the two above. |
| `borrowed` | none, or only a subtype | that of an `own` stratum | The decision subtracts the site's `own` packet. |
| `other_endpoint` | as `own` | as `own` | It gives figures only, and never causes a wait or a further request. |

### Invariants

1. **One reply.** A site computes all parts of a reply from one view of its evidence, and the gather takes or drops a reply whole.
2. **The path does not know the method.** Entry and relay see parts, tokens and bounds, and no role.
   A reference to an earlier reply stands for all its parts.
3. **Each part is an existing profile,** with its own floor, guard decision, charge and audit row. Strata add no disclosure rule.
4. **A read needs no method.** The [record](consultation-record.md) stores the decision's JSON members and the digest of the packets document.
   A bug in a method can fail `verify`, and never a read.
5. **The level is chosen before the scatter.** A site's registration says whether it records regimens. A consultation asks by class only
   if the sites that do hold under half of the patients, so it needs no second scatter, and nothing from an earlier query.

### Options

| question | options | choice |
|---|---|---|
| How do strata travel? | one request for each; one request with parts | Parts. Separate requests could be answered from two evidence versions, and `any_line` depends on the site's other parts. |
| How does a network without drugs get classes? | always ask both levels; ask again; declare | Declare. Both levels double the packets and the charges, and a second scatter costs 105 ms in every consultation of such a network. |
| Which level does a request without `therapy_level` have? | regimen, as the page asks; class, as before | Class. A program that follows the released documents would otherwise get other rows. |
| How does a site that has not imported again contribute? | count it as missing; take its binary packet | Its binary packet, as a table of one interval with its own baseline. |
