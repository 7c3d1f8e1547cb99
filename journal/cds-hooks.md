# When the CDS Hooks service asks the network

## Problem

`patient-view` fires whenever anyone opens a chart. A first release of a narrow profile costs sites budget that is never
refunded, and each narrow profile counts against the requester's daily limit.

## Options

These were weighed, not measured.

| option | result |
|---|---|
| query on `patient-view` and cache | Rejected: the first opening of every chart still spends. |
| ask a coordinator to interpret the profile on `patient-view` | Rejected: no budget, but a profile would leave the hospital on each opening. The service loads the network's vocabulary instead. |
| a link to an endpoint of this service that submits | Rejected: a link carries no JWT, and a link scanner would spend budget. |
| a link that fills in the web form; a query only when an anticancer drug is selected | Chosen. Both are deliberate acts of a clinician. |

- **Findings.** Sending every variant as context would send a fingerprint of the patient. Only findings that a network
  therapy depends on are sent. The cost is that the warning "no network therapy targets this gene" does not appear; the card lists those findings as not sent.
- **Query id.** A hash of the patient and profile would make repeats idempotent, but would link saved answers to a
  patient and keep returning an old answer. Ids are random; a repeated profile is replayed by sites at no cost.
- **Missing data.** Fetching from `fhirServer` would send a bearer token to a URL that the request names. The service answers 412 instead,
  also for a paged Bundle, where the decisive variant may be on the next page.
- **Replay after a restart.** A stored list of `jti` values needs an fsync per request. Refusing tokens issued before the start needs no storage.
