# Fault check of the entry tier, withheld packets and the guard's history

## Problem

The entry tier, standby leases, withheld packets, replays near the limit, the yearly allowance and a guard that forgets unsent packets all arrived together.
A model that wrote none of that code recorded what clients sent and received while nodes failed, and checked the records against the manual.

**No safety promise broke.** One sentence about evidence versions was wrong. Several kinds of fault give 503 at healthy coordinators, and most periods miss the p99 of 300 ms.

## Promises and checks

The figures cover 102,533 answers of five runs. `tools/promisecheck` compared the packets of a third of them with the case files, and a Python script made the other checks on all.

| promise | check | result |
|---|---|---|
| One id has one answer, which is saved. | Every 200 has the same bytes. After each run all nodes were killed, and every id was read. | held |
| A 404 after a 503 is final. | Clients that never resubmit read the id after a 503, and again at the end. | held for 816 ids; 65 others had been saved despite their 503 |
| An answer is recomputed exactly. | A coordinator verified each, and the Python verifier a sample. | held; 745 in Python |
| A requester's limit holds across failovers. | One requester per fault sent 19 distinct profiles a second to random coordinators, until 429 and beyond. | held for 50; see the last finding |
| Withheld bounds total at most 5%, and a rare profile has none. | Every packets document. | held for 37,466 answers with a withheld packet; at most 4.9% |
| `coverage.evidence` is a lower bound, and no holder is lost. | The case files, with withheld packets as unheard. The guard may omit a few patients a site. | held |
| No budget is exceeded, with an allowance too. | `spent` and `limit` every second, against the releases that coordinators received. Three sites a run had 500 to 1,000 points, two of them mostly as an allowance, and all ran out. | held |
| No packet has a withdrawn, removed or corrected patient. | The counts of each packet, from its patients' rows in the case file of that time. | held for 287,409 packets of the changing sites |
| Two sent packets keep the guard's distance. | All pairs of one site, across its versions and lost disks. | held for 8,616 patient sets from the case files, and 29,307 from the audit logs |
| A site's evidence version for a profile never falls, unless a patient was lost. | Answers in the order of their saves. | **broken**, see below |
| A healthy coordinator responds within 3 s. | Every submission. | missed by 6, by at most 121 ms, while all entries were paused |
| Losing entries costs only time. | 503s and failed calls. | held for 1 and 4 entries; **missed** for all 10 |

The case files determine a packet's patients only if it holds all who match. For the other packets, and for blocks, regimens, `after` and the other endpoints,
a temporary program listed the patients with the product's own code for `site audit --patient`. Its sets had the packets' sizes, and equalled those of the case files wherever both exist.

Thirteen changes were made to a record or to the script's input, one at a time: a save after a 404, other bytes, an overspent budget, a dropped withheld entry, a set less one patient, earlier withdrawals and so on.
Each failed its check. So did a build that trusts its ledger after a restore, but with only one pair at distance 1 in 28 imports, which only the audit logs' sets showed.

## Runs

Runs A to D had 200 sites of up to 5,000 patients in 36 regions, so 10 of 72 coordinators were entries. Each coordinator, each store node and each region's sites had a network namespace.
Regions were up to 80 ms apart, 1% of the replies stalled, and each site was paused 1% of the time. The nodes shared a memory file system, and 16 cores with the clients.
Those were about half busy, but 70 to 95% in run C, the end of B and the first half of D, where other programs used them too.

Clients sent 150 to 190 new ids a second, most with ordinary tokens and without a sign-in. The Go client sent 20 of them, and a Python client the rest, with regimens and `after`.
A retrying Python call tried up to five coordinators, the next after a failure or 0.6 s. Each fault lasted 8 s.

Eight sites a run repeated this round: ask about the patients who will change; crash, restart, return on an old disk, restore a backup, or do nothing; import; perhaps withdraw; ask again.
Run E had 16 such sites among 40, and little other load. In all there were 783 imports, 187 withdrawals, 227 restores and 111 crashes. In D and E, such questions also arrived during the import.
Only 143 of the imports forgot unsent packets, because a gap in the audit log or a first release during the build prevents that.

The seeds were 91311 to 91314, and 91322. Run D used the build of "Preload an import's version before the hold of first releases".

| fault | 503s at healthy coordinators | failed calls, of about 1,400 | p99 from 4 s, without the wait for late sites, ms |
|---|---|---|---|
| none, just after a cold start | 0 | 0 | 314 to 348 |
| 1 entry killed; paused; cut off (A) | 0 | 0 | 312; 293; 293 |
| 4 entries killed; paused; cut off (A, D) | 2 in six periods | 0 | 298 to 350 |
| 4 entries cut off in one direction, or from the coordinators (B, C) | 3 in three periods | 0 | 286 to 350 |
| 4 entries cut off from the store (B) | **49** | 0 | 276 |
| 4 entries paused repeatedly (C) | 0 | 0 | 973 |
| 10 entries restarted in turn by SIGTERM (B) | 0 | 0 | 842 |
| 10 entries killed; cut off (A) | **14**; **67** | 1; 0 | 420; 348 |
| 10 entries paused (A; D) | **156**; **274** | 2; **14** | 378; 424 |
| 10 entries paused repeatedly, for 0.5 to 3 s with gaps of 0.7 s (B) | **1,197** | **82** | 2,867 |
| a region with an entry and a store node killed or paused (B, D) | 1 in four periods | 0 | 386 to 400 |
| that region cut off (B; D) | 0; **62** | 0; **11** | 358; 324 |
| two such regions cut off (B); killed (C) | 0; 1 | 0 | 360; 490 |
| 12 other coordinators cut off, with both of a region and one of its backup region (B) | **75** | **33** | 272 |
| a region killed for only 2 s (C, C, D) | **8**; **7**; **2** | 0 | 473; 304; 271 |
| a region's paths cut one by one over 3 s (C, C, D) | 0; 0; 3 | 0 | 427; 381; 392 |
| a coordinator restarted while the other of its region is paused, in 1, 2 and 6 regions (C, D) | 0 | 0 | 269 to 333 |

The table leaves out the 503s that say that `timeout_ms` was too short for late sites. Those went to retries and to calls with 1.5 s.
With the waits, the p99 was 0.3 to 2.1 s in most periods, because 1.7 to 4% of the queries waited over 300 ms. That is well above the target of 0.65%, but the cohorts were small and eight sites kept restarting.

## Findings

Only the first is resolved, by correcting the manual. [Known issues](../docs/known-issues.md#availability) lists the next five.

- **A replay near the limit can state a lower version than the same packet had before,** such as 8 after 9, with no patient lost. It happened in 80 answers of run A, with two packets
  that the guard had kept through imports which added 1 to 3 matching patients. The stated version did have the packet, and the counts were right.
- **A cut-off region can leave queries without bounds.** In one of three periods, requests from 0.5 to 3.4 s got "no coordinator that holds the catalogs of the missing sites gave their bounds", at every coordinator.
  Nearly all had common profiles. The same region had been killed and restarted 29 s earlier. The cause was not isolated.
- **All entries fail at once.** Requests that were already forwarded, or arrive in the next 1.2 to 3.5 s, get 503 at their timeout. Under repeated pauses, admission also refuses queries as if in an overload.
- **An entry loses only the store.** The forwarding coordinator returns that entry's 503 for the requests of the first 0.8 s, although six entries work.
- **Both coordinators of a region and one of its backup region are cut off.** Queries that needed one of its sites got 503 for 2.1 s, each too late for a retry. Then the site was `offline`, as the fault model says.
- **A region is down for only 2 s.** This finding of the [previous check](fault-check-regions.md#findings) is unchanged. Its two others, the paused sibling and the paths, did not recur with the tier, apart from 3 retried requests.
- **A requester can lose a third of a day's limit.** Of 50 requesters, 27 got all 150 profiles. The fewest was 99, just after all entries had been killed, since each forfeits its lease.

## Wrong guesses

- Two packets with the same 3 patients seemed to differ in one course. They were of lines 1 and 2, so all courses differed, and only the outcomes were equal.
- Seven withheld bounds of 4 seemed too low beside 9 matching patients. The guard omitted 5 or 6 of them, once at a site with a single import.
  The new check `cases/holder` therefore allows for 8, and skips sites whose evidence changed. The other runs passed with 4 at such unchanged sites.
- The checker rejected the bound 10 of a site that withheld and then refused or was late, and left withheld packets out of the coverage by the case files.
- The first broken build passed, because the import tests the same condition a second time. With both removed, the check failed.

## Not checked

The renewal of an allowance, which takes a year of running time; power loss and real disks; follow-ups, consultations and attestations through the tier; mixed releases; and merged ids.
Most faults ran once, and a p99 rests on about 1,000 requests. The scripts are not in the repository.
