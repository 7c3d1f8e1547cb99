# Review of every caveat

**Problem.** A warning in the manual can stand in for a fix. So each warning, limit and safety option in the docs, the flags and the log messages was
reread with one question: does it excuse a wrong result, a loss or a leak under default settings?

## Fixed

| caveat | fix |
|---|---|
| A first-release site backup restored without its `budget_limit`, with a warning. | The restore is refused until the limit is set; see below. |
| A coordinator that resumed from a memory snapshot spent its leases again. | It forfeits them ([memory-snapshots.md](memory-snapshots.md#a-coordinator)). |
| A site that resumed together with its coordinator kept its block. | That coordinator closes the stream, so the site forfeits the block. |
| Intervals covered 100% when every site added noise. | Those sites give comparisons for a profile of one stratum ([noise.md](noise.md#comparisons-at-noisy-sites)). |
| A restore of the store dropped auditors' reads without a trace. | The log marks the gap. |
| A site backup that was two rebuilds old did not restore. | The site repeats the rebuilds. |

In the first release only `node.toml` held `budget_limit`, and only an enrolment on a new host replaces that file. Refusing every such backup, or restoring
it paused, would also stop the ordinary restore, which loses nothing. The file's modification time does not survive a copy. So `enrol` now writes `enrolled_at`,
and a restore is refused if the file has that key and no limit is known. A file that someone writes anew by hand is taken as their policy.

## Still open under default settings

| caveat | why it stays |
|---|---|
| Too many leaders are wrong when every recorded factor confounds. | Reduced; [stricter-leader.md](stricter-leader.md) has the figures. |
| Small networks miss two privacy targets. | The offset that meets them costs too much accuracy ([pooled-inference.md](pooled-inference.md#a-larger-offset-for-small-networks)). |
| A power loss drops up to 1 s of replay rows; a kill drops none. | An fsync before each replay would delay every query. First releases are synced, and a `gap` row marks the period. |
| A restored site's export lacks the rows after its backup. | The lost disk had the only copy. A surviving one stays in `replaced-*`, and a `gap` row marks the period. |
| Packet readers can infer outcomes, and coordinators learn rounded counts. | Exact recomputation and the coverage bound need them. Only trusted roles have access. |
| Packets are not signed. | Nodes are trusted not to lie. |
| Sites that share under 70% of their records, or have under 1,000 patients, both count. | Finding them needs patient-level linkage. |
| An import accepts damage in a first export, or a few copied patients. | There is nothing to compare with. |
| An unrecorded death counts as a success, below the limit that withholds the endpoint. | The export cannot show it; the report gives the share. |
| Unrecorded confounders, combinations, a high leader's rate, and narrow intervals with few sites | Limits of observed data. The answer states the first two. |
| Requester limits do not stop several accounts, or the enumeration of a tiny site. | No limit that serves honest use does. |
| Replicas of `cds-hooks` each accept a JWT once; signing out revokes no token. | Both need the stolen token first, and it expires. |
| `data_dir` of a store node is not encrypted. | Its key would be on the same host. It holds no patient record. |

## Needs an action that the manual forbids, or more failures than promised

| caveat | verdict |
|---|---|
| A resumed machine reuses TLS nonces. | Not fixed. Its first write precedes any sign of the resume, and Go's TLS has no cipher that tolerates a repeated nonce. Reasoned, not observed. |
| Several coordinators that resume from one snapshot vouch for each other. | Not fixed; see [memory-snapshots.md](memory-snapshots.md#a-coordinator). |
| A resumed store node can lose a vote in three narrow cases. | It needs two further nodes that lack the write. |
| A rollback of a majority of the store loses answers, and can go undetected. | No surviving copy knows better. |
| A site's budget is forgotten if its disk and the store both roll back. | The same. |
| A restored authority accepts a used enrolment token until a node contacts it. | About 5 s; the runbook has the check. |

## Safe by default

| caveat or option | default |
|---|---|
| `--discard-guard-history`, the four `--confirm-` flags, both `--allow-unknown`, `--recover-without`, both `--force` | The command refuses or waits. |
| `--unlimited`, `--allow-faults`, `start_enabled`, `deaths_complete` | Off. |
| "the configuration would weaken the policy" | The stricter value holds. |
| "the budget block was not returned", an incomplete ledger segment, a lost lease | Points or profiles are forfeited, never regained. |
| Only the 32 highest requesters' totals survive an old disk. | The site's limit holds; only a smaller requester's share resets. |
| "the catalog key is unreadable", an invalid or unrequested reply, a stale roster | The site counts as missing, or the query is asked again. |
| "imported findings match no profile" | An ambiguous symbol is not guessed. The changelog has the step. |
| An ignored setting of the network file | The authority already withholds an invalid file. |
| Incomplete recent lists, timings and site history | They are hints; the answers are saved. |
| `administration.log` lacks a command. | A full disk must not block a revocation; the command says so, and a block or revocation [exits with 1](bugs/bug-unlogged-block-is-lost.md). |
| The admin port has no authentication. | It listens on loopback. |

## Tests that the first release had eased

| test | state |
|---|---|
| One node down at 460 ms between coordinators and 320 ms to sites | Restored in cf78333, and passes: `TestRetryingClientGetsEveryAnswerWithOneNodeDown`. |
| An outlying site that is always high, with a bias of at most 1 point | Restored with method version 2, and passes: `TestIntervalsAreCalibrated` and `evaluate`. |
| The privacy study's limit of half of the control | Restored with method version 2, and passes: `TestPooledAnswersIsolateNoPatient`. |

## The upgrade from the first release

The first release's binary built a network by its runbook: an authority, 3 store nodes, 2 coordinators and 5 sites, with a withdrawal, a floor, noise, both
kinds of budget limit, and a revoked and a blocked token. It saved 12 answers and backed up every store node and site.

| step with the new binary | result |
|---|---|
| start on the same disks, without an import | identical answers, packets, budgets, settings and tokens; the 43 packets replay free |
| restore a site on a newly enrolled host | refused until `budget_limit` is set, then the same |
| restore every store node and site | identical answers, packets, limits and settings; each site forfeits its reserved block, and tokens are issued again |

All 59 commands and 230 flags of that binary's help still exist, with the same printed defaults.
