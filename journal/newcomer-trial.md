# A trial of network version 4 from the release archive

A model that had written none of the product played an operator, hospital IT, a privacy officer, an oncologist and an auditor. No person took part, and every clinical judgement here is model-labelled.
It used the archive of commit 7cab4964 and its manual, and read source only after a problem. Everything ran on loopback, without systemd.

## Setup

- **A real network:** an authority, 3 store nodes, 2 coordinators in 2 regions, and 4 sites from a roster with a title row, semicolons and mixed letter case.
  Three sites had 700 to 1,200 generated patients, one of them with ICD-10 and ICD-O-3 codes and day-first dates. The fourth was a TCGA institution.
- **The officer's page** in Chromium, with a mock OpenID Connect provider written for the trial.
- **A local cluster** for the questions: `cluster up --sites 80 --regions 4 --max-cases 80000 --test-results`.

## What worked as documented

| job | result |
|---|---|
| Create the network, add and join the sites | No step needed the source. A roster name with spaces was refused with its row. |
| Refresh with 30 added patients | imported and backed up |
| Refresh with a file cut within a row, cut between rows, with a renamed outcome, without leading zeros in its ids, without the morphology, or with a renamed ECOG column | All 6 exited with 3, and the previous version stayed in use. |
| `status`, the Network page, Prometheus | Each showed the stopped site and the failed refresh. The alerts were seen pending; the trial did not wait for them to fire. |
| `store backup --keep 2`, three times | two verified backups remained; none was restored |
| Sign in, set an allowance, enable, pause and read the monthly summary | An unlisted person was refused. Each change is in the audit log under the officer's name. |
| Withdraw 8 patients | The site's packet fell from 123 to 115 patients, and `audit --patient` has only the earlier packet. The next refresh left them out. |
| Deny a requester | The next answer lists the site as refused. |
| Delete `data_dir`, and restore a backup from before 3 further withdrawals and a denial | Both were in effect again. Their audit rows are lost, and a `gap` covers them. |
| An answer with 12 withholding sites | `verify`, the Python verifier and `verify --attest` accept it. Both verifiers refuse it with one bound removed. |

The forecast could not be tried: it starts 14 days after the first charge.

## Problems of sites and refreshes

**A refresh lost the mapping.** A site joined with `--mapping west-map.toml`. Its first refresh created an empty `mapping.toml`, changed 2 patients, and exited with 0.
With `deaths_complete` in the lost mapping, 400 patients changed and the refresh was refused, but its error suggested `--confirm-changes`.

| option | verdict |
|---|---|
| `site join` copies the mapping to `mapping.toml` | misses `site import --mapping`, and a restore on a new host |
| `mapping_file` is required | a mistyped path is still created empty |
| The refresh uses the last import's path | it would write review items to a file that nobody gave it, from another working directory |
| The head records the path, and a refresh fails if its own file is absent | chosen; the only one that was built |

An import by an earlier release recorded no path, so the changelog has an upgrade step. A `mapping.toml` that exists but is the wrong file is still caught only by the checks of changed patients.

Smaller ones, all fixed:

- The import listed 67 gemcitabine courses as dropped until "the network adds" the drug, although answers by regimen counted them.
- A new site showed "0 of 0 points spent", and not the limit that enabling would set.
- A file cut within a row got only the advice to remove that row.
- A refused refresh printed one error for 20 rows, which would hide any other, although a fetched export is deleted.
- The manual said that `network init` sets network version 3, and did not say where a site keeps its mapping.

## 25 tumor-board questions

They were written before any answer was seen. Each has a diagnosis, a line and an ECOG; 22 have findings, and 18 have prior therapies.

| way of asking | accepted as written |
|---|---|
| `query --file`, by default and with `--therapy-level class`, exported with `--therapy-csv` | 25 and 25 |
| the page's board list | 25 |
| the Python client, at both levels, with the last prior therapy as `after`, or else `ecog` | 23; `after` refused FOLFIRINOX and CAPOX, and listed their drugs |

By default, 5 questions got a suggestion for the exact profile, 7 more for a broader one, and 13 none. By class these were 13, 4 and 8. Only 27 of the 80 sites record ECOG.
No suggested therapy was judged contraindicated. These answers were judged misleading:

| question | answer | state |
|---|---|---|
| bladder cancer with FGFR3 S249C, after enfortumab vedotin and pembrolizumab, by regimen | Platinum regimens were suggested. Erdafitinib had no patients, so nothing mentioned it. The answer by class did warn. | fixed |
| lung adenocarcinoma with an EGFR exon 19 deletion and MET amplification, after osimertinib, by class | `fluoropyrimidine` leads the broader answer's set on about 5 patients. | [changed](trial-answer-repairs.md) |
| the same, at both levels | The broader answer says to query again with MET matched, which is the query that had just escalated. | [changed](trial-answer-repairs.md) |
| colorectal cancer with BRAF V600E, after CAPOX, by regimen | It warns of resistance to cetuximab, although the only ranked row with cetuximab is the standard combination with encorafenib. FOLFIRI is suggested, on about 65 patients. | [changed](trial-answer-repairs.md) |
| melanoma with NRAS Q61R and ECOG 3 | Broadening keeps the ECOG and drops NRAS, and then escalates for the lack of a BRAF result. By class, `anti_pd1` is suggested. | [changed](trial-answer-repairs.md) |

The FGFR3 answer now has the warning `unlisted_standard`, which names erdafitinib. Marking that use `is_first_choice` would have made the query escalate instead, although platinum is a standard there too; it was not tried.
The warning appears for 1 of these 25 questions and for none of the 30 in `docs/examples/board.csv`, and changed no ranking of the 25.

## Other texts of answers

| text | problem | state |
|---|---|---|
| "Ask again once the sites are back", to a denied requester | No site was away, and a denial does not end with time. | fixed |
| "12 abstaining sites kept back a small packet" | A clinician does not know what a packet is. The text now says that they had at most 10 matching patients each. | fixed |
| "80 of 80 sites confirm their part", with 12 withholding | No statement covers a bound. The result now names the withheld packets. | fixed |
| "a small random offset" | With 3 sites, 71 responses of 192 (37%) were shown as 50%, with an interval of 33 to 67%. The size is by design, but it is not small. The sentence is part of the answer's bytes. | [changed](trial-answer-repairs.md) |
| the Network page at 1,200 pixels | It cut off the backup's age and the release. | fixed |

## Not tried

systemd's units, a FHIR or OMOP source, a real identity provider, the Grafana dashboard, a restore of the store, and a site near its limit.
