# Independent check of diagnostics, the board list, the upgrade and the checkers

A model that had not written the code worked from the manual and the binary, and read the code only after each first run.

## Hidden faults

18 sites in 3 regions, 40 ms, 30 queries/s. A script drew the order and the victims. Its record was read after the diagnoses.
Query ids came from the `query timings recorded` log lines.

| fault | run 1 | run 2 |
|---|---|---|
| a site delays each reply by 600 ms | located | located |
| fsync takes 300 ms on 3 of 5 store nodes | located | located |
| an entry runs for 10% of the time | located | located |
| a relay runs for 10% of the time | located by `status`; no timings were recorded | the same |
| 500 ms on a site's link | no symptom: the script failed to inject it | located |
| 500 ms between two regions | not drawn | located |

## Twenty patients

Ten had a failed therapy. The page, the board list and the terminal gave the same headlines on the demo network: 9 suggestions
(1 broadened), 3 with unranked figures and 8 escalations. No failed therapy was suggested. The stages `metastatic` and
`extensive` were refused with the valid values. The judgement of the answers is model-labelled.

- Three list rows had neither figures nor an action, and four escalations did not say that one finding could be matched alone. Both now do.
- The terminal's list and the export left out unmatched findings, such as HER2 in `ER+/PR+/HER2-`. They now show them.
- Not changed: one patient's note that the endpoints disagree appeared on one demo network and not on the next.

## Upgrade from 4eecf71

Six enrolled sites, a custom therapy list, a withdrawal, a floor, noise, a limit, revoked and blocked tokens, and one site offline.
Five answers and their packets were identical and verified. Limits, spent points, withdrawals, audit rows and tokens were the same.
All 59 commands and 289 flags remain, with their defaults. The store's backups restored; each site then forfeits the block of 2% that they hold as reserved.

**The site's backup did not restore.** The migration is a new evidence version with a random id, so the backup no longer held the published
version. Every `network define` did the same to every hospital's backup. The fixture test restored before any migration.

| option | result |
|---|---|
| tell hospitals to back up after each rebuild | they do not start it, so they do not know when |
| name a rebuild by its inputs | a release with another guard would give other packets the same name |
| name it by a digest of its parent, rows and the guard's decisions | chosen: the site repeats the rebuild, and stores it only if the name is the published one |

Three sites then restored such backups and sent identical packets. The digests of a build were equal at `GOMAXPROCS` 1, 4 and 8.
A backup that is two rebuilds behind still does not restore, because the definition between them is gone.

## Changes to the checkers

- `history` had begun to take the omitted patients from the site's stored version, so it accepted any omission. It again rebuilds
  them from the case files, and after a pruning import also from the ledger. `load` opens the stored version only beyond `--check-sites`,
  or after a migration, a definition change or a pruning import. A build that drops sent releases from the history now gives 27 violations.
- **The restored check failed at once, and the site was wrong.** A request that an import had held was charged and logged for the earlier version's
  packet, which was never sent, and then for the new one: 16 points instead of 6. The first guess, a guard that depends on thread order, was wrong.
  The end of a hold now repeats the request. Three seeds with 18 imports, 11 of them pruning, then passed. At the default 50 queries/s neither of two imports pruned:

      go test ./internal/testbed/endtoend -run 'TestFaultSchedule$' -faults import-version -rounds 6 -rate 10 -hold 1s

- `promisecheck` again searches budget responses for the patient marker. An offline site is exempt only without any sample or release.
- The shared recorder sends every kind of request that the removed one did, and `promisecheck` still parses the raw bodies itself. That change stays.
