# Sites attest on request

## Problem

`verify` proves that an answer follows from its saved packets. A coordinator that swaps one site's responders and non-responders, or lists
a site as abstained, saves an answer that verifies. The broken builds `forged-packet` and `hidden-packet` do exactly that.

## Options

| option | why or why not |
|---|---|
| Sign every packet | A signature must cover the query id, or an old packet can be replayed. That is one signature per site and query, and 400 × 64 bytes on an answer of 2.8 KB. Not built |
| Add a digest of the packet to each log row | It changes the log's format, and covers no earlier answer. Not built |
| Sign the logged release ids | A release id is a keyed hash of the courses, which the auditor cannot compare with the counts. `forged-packet` keeps the id, and would pass |
| **Recompute the packet from the logged evidence version, and sign its digest** | A site keeps every version already, for `site audit --patient`. The query and the log are unchanged |

The recomputed release ids must equal the logged ones. Otherwise the site says that it cannot recompute, so a later release that counts differently accuses nobody.

## Honest networks that the plain rule would accuse

The plain rule is that a logged packet of a site that is listed as abstained or refused is a discrepancy.

| case | treatment |
|---|---|
| A duplicate sends its packet, and the entry lists it as refused | `sent, not included` |
| An entry asks the sites while it reads the id, so a request that gets 409 leaves rows too | The statement is for one profile |
| A repeat of the id, or a discarded attempt of a follow-up, reaches a site before its pause or after its import | Only a send within 5 s of the gather is a discrepancy |
| The ledger can hold a section whose commit timed out, and which was therefore not sent | A packet without a logged section is `sent, not included` |

The time of the gather is the median of the included sites' logged times. With `created_at`, a coordinator could backdate the answer and hide any packet.
The nonce closes a similar hole: a coordinator could collect "nothing sent" before it asks the site.

## Reading the log

The log has no index, and a gap is known only from the sequence of all earlier records, so a site reads all of it: 41 to 56 ns per row in three runs on 10 million rows.
At 25,000 consultations a day with three endpoints and two paths, a site that answers all of them writes at least 55 million rows a year, which take about 3 s.
That exceeds a request's 3 s, and calls between coordinators must not block. A relay therefore keeps the call to the site running, and the command polls.
An index by query hash would make this instant, but would add a write to every query.
