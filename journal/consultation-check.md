# A check of consultations against their promises

## Problem

Method 6 was new, and only the tests of its own changes had run it. This check used it from outside, by the documents:
local clusters with 3 store nodes, recorded requests and responses, and a comparison of that record with each promise.
The clusters had 12 synthetic sites, or 20 sites with real records, on 4 cores of a loaded machine. Each case ran once.

## Promises and results

| promise | what ran | result |
|---|---|---|
| A returned answer is saved, and reads identically. | 2,800 consultations at 40/s. Sites, coordinators and store nodes were killed or stopped, and sites withdrew patients, changed floors, paused and imported. | 2,743 answers, 0 violations. The other 57 were 52 transport errors and 5 times 503; that client does not fail over. |
| The same, after a restore | A backup of all store nodes, the loss of all their disks, and a restore | 212 of 212 answers and packets documents are identical. A completed follow-up keeps its state. |
| A site counts once, with one evidence version. | The load above, and 203 consultations across `network define` with another regimen list | No answer mixes versions. 34 of 34 sampled ones verify. |
| A duplicate site counts once. | One site imported another's export. | It is refused as `duplicate`. |
| The budget is never exceeded. | 1,000 consultations with a limit of 1,500 points and 10 kills; 900 with a limit of 300 | No audit log or ledger exceeds its limit. The history has 0 violations. |
| A requester has a share and a daily limit. | 230 consultations with one token | Every site stopped at 30 of 300 points. 154 were answered, and the rest got 429. |
| Below the coverage, the answer escalates. | The largest site paused or denied the requester; the second was killed. | Each escalates with `evidence_coverage`. |
| A follow-up is a consultation. | The paused and the killed site returned. | Both further answers were saved within 9 s, and verify. The denial causes none. |
| An id has one answer. | 60 races of three consultations and a query at four coordinators; repeats with another line, level, endpoint, type or prior therapy | Another profile gets 409. See the third finding for the 5 races that the query won. |
| No failed therapy is an option, and counts are rounded. | 3,100 random profiles, of which 2,795 were valid | No crash, no unrounded count, and no rate outside its interval. A failed class was an option 3 times, each with a note that names the drugs that can follow. |
| Beside a line, `after` is a prior therapy. | 60 profiles, each with `after`, with a prior therapy, and as its interpretation | The same profile and options in all three |
| Sites confirm their packets. | `verify --attest`, also with noise, refusals and a duplicate | No discrepancy. A killed site is unconfirmed for a minute after its restart, which is the margin for its clock. |

A site of the previous release refuses to start at network version 6, with a message that names both versions, and is then listed as offline.

## Findings

1. **Advice that nobody could follow** (fixed). A consultation for HER2-low breast cancer suggested trastuzumab deruxtecan. Its first caveat said that the finding was
   "only in the context", and to query again with it as a biomarker, which it already was. The clinical rules see the first stratum's profile, where the plan has moved it to the context.
   The warning now says that the counted patients were not selected by that finding.
2. **A refusal looked like too few patients** (fixed). An answer lists one result for each site, so a site that refused only some strata is included or abstained.
   One escalation showed 8 sites as abstained and none as refused, beside refusals of its borrowed strata. At a requester's share, 42 of 154 answers escalated for unsent evidence and named no cause.
   Listing such a site as refused would lower the site coverage, and so escalate answers that need only the patients with the findings. The warning `counts_refused` states the cause instead.
3. **A consultation under a query's id is a series of queries,** also at version 6. That is consistent with the saved answer, and the API's page now says it.

These remain:

- Where the borrowed stratum would equal the patient's own and no line is stated, the two columns of the table have the same figures.
- The line "Patient coverage: all sites heard" describes only the strata with the findings.
- For ER-positive, HER2-positive breast cancer with ECOG 3 after letrozole and palbociclib, the headline says that ER calls for exemestane, and no option is listed.
- A row's note can still advise a query with a matched biomarker, for a negative predictor with `unless_matched`.

## Not checked

The CDS Hooks card, the page, withheld packets in a large network, five store nodes, and evidence that the previous release imported.
