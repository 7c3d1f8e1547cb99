# Fault check of the whole release at 400 sites

## Problem

Earlier checks each covered one change, on smaller networks and for a few minutes. A model that wrote none of the product recorded 400 sites with every new feature through 36 faults, and checked the record against the brief and the manual.

**In [the last record](#the-last-record), of commit 14a0259e, the five promises held.** It missed the 3 s for 0.15% of the calls, and the minute for one follow-up. The other sections describe the earlier records.

**In the first record, one promise broke.** After a short split of the network, entries kept healthy sites `offline`, and saved 34 escalations that the network's own fault had caused. Commit 1735c7e4 corrects that.
A [repeat](#the-repeat) on the corrected code had no such escalation after the split, but one other, during an overload of almost three minutes whose cause is unknown.
The processors were saturated in most periods, so the records say little about availability and nothing about the latency targets.

## Promises and checks

The record is of commit acc6e9d3. It has 133,209 answers from 660 s at 208 new ids a second. At its end all nodes were killed and restarted, and every id was read.
`tools/promisecheck` made the checks of its README, and a Python script the others.

| promise | check | result |
|---|---|---|
| One id has one saved answer, and a 404 after a 503 is final. | All 610,783 requests, with racing submissions of the same and of another profile. | held; 190 of 9,709 ids with only 503 had been saved |
| A site counts once, and an answer is recomputed exactly. | The lists of every answer. A coordinator verified 48,872, and the Python verifier 188. | held |
| No budget is exceeded, and none falls. | 131,346 samples, against 1,971,586 releases that coordinators received. 23 sites passed 85% of their limits and 16 ran out; 438 answers had an outdated replay. | held |
| There is no suggestion below the coverage, which is a lower bound. | Every answer. For 6,846, the case files: 944,270 packets had exactly their counts. | held |
| Withheld bounds total at most 5%, and a rare profile has none. | 11,631 packets documents. Over half of all answers had a withheld packet. | held |
| A withdrawn patient is in no later packet. | 169,152 packets of 12 sites with 257 withdrawals and 254 imports; see below. | held |
| A patient whom an import removes is in no later packet. | The same packets. | 3 had one, within 1.1 s of an import's exit; see the findings |
| Two packets keep the guard's distance. | 195,821 patient sets from the case files, and 10,763 from the audit logs of all disks. | held |
| No patient id leaves a hospital. | A marker in every id, searched for in the recorded bodies and in 8.7 GB of coordinators' and store nodes' data. | held |
| A follow-up is saved exactly once. | 8,646 follow-ups: one further answer under the first candidate id and none under the second, a final state that never changes and fits both answers, and none left pending. | held |
| It is saved within 60 s of the return. | From the return of the last site that the first answer lacked. | median 6 s, p99 52 s, **at most 250 s**; the cause was not isolated |
| A consultation returns saved answers. | 1,264 consultations, against the final reads. | held |
| A requester has at most 150 profiles. | 15 requesters who asked until 429 and beyond. | held; the fewest was 114 |
| The sites confirm an answer. | `verify --attest`. | no discrepancy, but only 3 commands gave a total; another 47 did in two smaller runs |
| The network's own fault is never saved as an escalation. | 10,454 escalations for coverage: would the sites that no fault touched have met it? | **broken 34 times** |
| Every call ends within 3 s. | The Python client's calls, outside the loss of a store majority. | **missed** by 2,273 of 75,255 |

Each of the 12 changing sites repeated this round: copy the disk or take a backup; ask about a patient; withdraw the patient; crash, restart or return on that copy; ask again; import; ask again.
Seven patients a site were its only ones with a therapy, so any count of that therapy shows them, in a block or an earlier packet too. That needs no code of the product, and 34,401 packets showed one before the withdrawal.
For the other patients and for regimens, a temporary program listed each release's patients with the code of `site audit --patient`.

**The checks can fail.** Fifteen changes to this record each failed their check in the script, and seven changes to a smaller one failed theirs in `promisecheck`.
A build that replies before the save, ignores shed sites and overlooks its first follow-up failed the checks of all three.
Its fourth defect, an ignored withdrawal, tested nothing, because `site withdraw` itself exited with 1.

## Conditions

The sites had 200 to 20,000 patients, a tenth of the usual cohorts, in 30 regions and so without an entry tier. Regions were up to 80 ms apart, 1% of the replies stalled, and each site was paused 1% of the time.
Each coordinator, each store node and each region's sites had a network namespace. The store nodes shared a disk, and the other nodes a memory file system. The seeds were 880417 and 990517.

A Python client sent most ids: 40% with `follow_up`, and a seventh each with regimens, with `after` or `ecog`, and with another endpoint. It left a coordinator after a failure or 0.6 s. The Go client sent 30 a second.
Most faults lasted 8 s, and the next began 7 s later, or once the nodes were ready.

| subject | faults |
|---|---|
| sites | a tenth killed and paused, a third killed, 3 regions' sites cut off, 20 on old disks, 8 on empty disks and then restored |
| coordinators | 6 to 9 killed, paused, cut off, cut off from the store, on old and on empty disks; restarts beside a paused sibling |
| store nodes | two killed, paused, paused repeatedly, cut off, on old and on empty disks; three killed; one dead while four crash; a rolling restart |
| a region with a store node | killed for 8 s and for 2 s, paused, on old and empty disks, cut off at once, in one direction, by nodes and by paths; killed and cut off with its backup region; two killed |
| the network | split into 12 and 18 regions; all nodes killed |

The nodes and clients had 16 of 32 cores, while a full test run used the others. The 16 were 80 to 91% busy in nearly every period, and the median was 548 ms before the first fault.
Most of the 28,374 503s at healthy coordinators were refusals of admission, in bursts when nodes restarted or reconnected. The first burst, and one in a shorter run, began with a `verify --attest`, which makes all 400 sites read their logs on the same cores.

## Findings

**Healthy sites stayed offline after a split.** The split lasted 8 s, so the connections survived, and no relay of the smaller side had a new stream to report.
An offline site with an unchanged presence stays offline for 2 s more. `updateSites` counted such sites as unresponsive although they were online, found them to be an outage, and renewed the state without end.
Every entry of the larger side still asked them, but waited for none, until it was restarted two minutes later. A single region escapes this, because its sites' streams to the backup region resume.

| the same split alone, at 113 ids a second | answers | with a healthy site `offline` | escalations that the split caused |
|---|---|---|---|
| acc6e9d3 | 6,196 | 482 | 7 |
| 80458a65, with sites that have a working stream left out of an outage | 5,945 | 0 | 0 |

**An import can exit with 0 before it takes effect.** One ended just as the store returned from an outage, and the running site published the version 1.5 s later.
The command raises the site's bounds and prints "Stored, and not served yet" in that case, but the manual described this only for a stopped site. It now covers both. No withdrawal had such a delay.

**Four store nodes served 7.6 s after they crashed beside a dead one,** which meets the 20 s. After a split, the last node was ready only 15 s after the end in three runs, and 6.5 s in the repeat.

## The repeat

Commit 57cda165 ran the same faults with the seed 990519, again beside other programs: 113,287 answers from 729 s at 200 new ids a second. The last fault, a further empty store disk, was skipped because earlier recoveries had taken too long.
The proxy was split into six processes, and an import counted from its publication. The 15 changes to the record again failed their checks.

| subject | result |
|---|---|
| saved answers, double counts, budgets, coverage, withheld packets, the guard, patient ids, limits | held; 47,089 answers verified, and 198 in Python |
| 233 withdrawals and 230 imports | held, also for removed patients |
| 6,873 follow-ups | each exactly once; median 8 s, **p99 239 s** from the return |
| attestations | no discrepancy in 8 answers |
| healthy sites `offline` after the split | none |
| the network's own fault as an escalation | **1** of 8,879 |
| calls outside the loss of a store majority | **28,923 of 104,633 failed**, 24,675 of them in seven consecutive periods |

**The network was overloaded for almost three minutes.** That began when a region returned on old and empty disks, and ended when three store nodes were killed, which removed the load. In five of those periods, 69 to 99% of the calls failed.
The 16 cores were 82 to 90% busy, the Python client ran 0.4 s behind its schedule, and its retries raised the submissions to about 500 a second. In the first record, at most 17% of the calls failed in those periods.
Whether other programs took the processors, or the retries and reconnections sustained the overload by themselves, was not isolated. A run on idle processors should decide that.

During it, 2,226 answers listed a running site as `offline`. The sites that were examined were all among the 12 that kept withdrawing and importing.
The one escalation lacked such a site, which had logged that it reached no coordinator of its region during a withdrawal of 36 s. That follows the rule for a site without a stream, but load was the likely cause.

## On idle processors

Commit 89c9d6c7 ran the repeat's seed and all 36 faults on 32 cores, with no other program beside it: 143,072 answers from 660 s at 209 new ids a second.
It has both twice the cores and no competition, so it does not show which of the two ended the overload.

| subject | result |
|---|---|
| saved answers, double counts, budgets, coverage, 304 withdrawals, 300 imports | held; 52,273 answers verified, and 183 in Python |
| the network's own fault as an escalation; healthy sites `offline` | none of 10,316; none |
| 7,987 follow-ups | each exactly once; median 6 s, p99 30 s, at most 127 s from the return |
| calls outside the loss of a store majority | **154 of 96,498 failed** |
| the check `privacy/catalog` | **failed for one answer** |

That check expected a bound of 0 for a variant with two patients at each site. The answer came during the split, when no holder of the catalogs of ten regions was reachable.
A second model that wrote none of the product examined it, and found **the check wrong**. Each of the 140 positive bounds was the site's total of patients in its case file, rounded up to a power of two.
The catalog publishes that total, and it does not depend on the profile. The other 29 missing sites had the same two patients, and a bound of 0.

The check now accepts exactly that total, computed from the case files, and only in a region of which no site was heard. It passes on the recorded answer.
It fails on four changed copies: with a bound of 4 in an unreached region, with twice the total there, and with 4 or the total at a late site of a reached region.
A build whose catalog lists variants with two patients failed it in 45 of 79 answers, and the unchanged build in none of 673.

| cause of a failed call | calls | when |
|---|---|---|
| Five coordinators refused admission. The client then stopped, with at least 1.5 s left. | 120 | six bursts of 1 to 3 s, one of them without a fault. The attestations of this record were not timed |
| A paused or killed site counted as shed for over 2.3 s, in the hedges too. | 16 | within 2 s of such a burst |
| The client chose only, or nearly only, paused or cut-off coordinators. | 9 | the split, and a pause of coordinators |
| Four healthy coordinators waited for the check of a requester's limit. | 1 | the requester's first coordinator had lost the store |
| Calls of the Go client, which were not classified | 8 | |

Five follow-ups took over 60 s. Four lacked 136 to 169 sites. By the code, an attempt was saved only if it heard all of those at once, and 1% of the sites were always paused.

## The last record

Commit 14a0259e ran all 36 faults with the new seeds 731906 and 731907: 143,794 answers from 660 s at 210 new ids a second. It had 26 cores, which were about 75% busy, and other programs used the remaining six.
The second model wrote the additions to the scripts, and changed these conditions before the run:

- Three groups of four sites were each the only holders of a variant. In 76 rounds, an officer paused one of them, two requesters asked with `follow_up`, and the operator revoked or blocked one of the two. The site was then enabled, in half of the rounds after a crash.
- A Python call continued after its fifth attempt, with a backoff, until its 3 s had passed. The table gives both counts.
- The checks of refusals and outdated replays followed the manual's new threshold, which is 75% of a limit instead of 85%.

| promise | checked | result |
|---|---|---|
| One id has one saved answer, and a 404 after a 503 is final. | 566,345 requests; 11,204 ids with racing submissions | held |
| A site counts once, and an answer is recomputed exactly. | the lists of every answer; 58,365 verified, and 228 in Python | held |
| No budget is exceeded, and none falls. | 254,211 samples against 1,999,670 releases; 14 sites ran out | held |
| There is no suggestion below the coverage. | every answer, and 8,760 against the case files | held |
| Withheld bounds total at most 5%, and a rare profile has none. | 14,579 packets documents | held |
| No patient id leaves a hospital, and no catalog shows a variant of two patients. | 8.6 GB of data; 346 answers on that variant | held |
| A withdrawn or removed patient is in no later packet. | 302 withdrawals, 302 imports, 220,969 packets | held |
| Two packets keep the guard's distance. | 214,896 patient sets from the case files, and 10,502 from the audit logs | held |
| The network's own fault is never saved as an escalation. | 11,751 escalations for coverage | held; no healthy site was `offline` |
| A follow-up is saved exactly once. | 8,383 follow-ups | held |
| It is saved within 60 s of the return. | the same | median 3 s, p99 36 s; **missed once, at 67 s**, which included an outage of the store |
| A revocation or a block holds everywhere within 5 s. | 76 of them, each asked at all 60 coordinators, of which a few were down; 58 again after a restart of all nodes | held |
| It ends the requester's follow-up, also if an unblock follows. | 76 follow-ups | held; all expired, and the other requester's 76 were saved |
| A paused site sends nothing, and a site refuses a denied requester. | 76 pauses, and 76 queries of denied requesters | held |
| A clinician reads no packets, and no answer of another hospital. | 187 and 76 requests | held |
| An auditor's read is logged. | 4,320 reads of packets and verifications | held |
| A consultation returns saved answers, and a requester has at most 150 profiles. | 1,320 consultations; 16 requesters | held; the fewest profiles were 112 |
| The sites confirm an answer. | 21 answers | no discrepancy |
| Every call ends within 3 s. | 97,027 calls outside the loss of a store majority | **missed by 149**; by 414 if a Python call ends after five attempts, against 154 on 32 cores before |

Each of 23 changes to this record failed its check. In a smaller network, a build whose follow-ups ignore a revocation failed that check.

**Of the 149 failed calls, 144 were within 7 s of the start of a `verify --attest`.** Those periods held 15% of the calls, and 8,813 of the 9,026 refusals of admission.
An attestation makes all 400 sites read their logs at once. They shared the coordinators' cores, which went from 77% to 100% busy for 3 s in the worst burst.
No run without attestations was made, so this is a correlation. Sites on their own machines would not compete with the coordinators.

| period in which the call ended | failed calls | during an attestation |
|---|---|---|
| two store nodes paused for a copy of their disks, just after a cut-off region had returned | 71 | 71 |
| a region and its backup region cut off | 36 | 36 |
| a region cut off by paths | 20 | 20 |
| a store node on an empty disk, and the minute after it | 7 | 7 |
| two regions killed | 6 | 6 |
| a region cut off by nodes | 3 | 3 |
| a rolling restart of the store | 1 | 1 |
| nine coordinators paused | 3 | 0 |
| the split | 2 | 0 |
| the other 24 faults that leave a store majority | 0 | |

**A rehearsal with 36 sites broke a promise, which commit 65209d66 corrects.** A site had saved a withdrawal when the store's majority was killed, so it could not publish and closed its streams.
For 10 s after the store's return, 284 answers listed it as `offline`, and 5 escalated for that reason. The manual promises 503 there. [Slow attachment](slow-attach.md) has the correction.

## Attestations at a low priority

Commit 2ccaca94 read the audit log for an attestation on a thread with nice 10, and repeated the last record with its seed. It also has the one later fix, in which a delegate without the store refuses its call.
The run was no valid comparison: fault scripts and studies shared its cores, which were 82 to 93% busy instead of 75%. The median was 894 ms before the first fault, instead of 244.

| subject | result of 136,002 answers |
|---|---|
| saved answers, double counts, budgets, coverage, withdrawals, patient ids | held |
| calls outside the loss of a store majority | **3,465 of 96,135 failed** |
| follow-ups over 60 s | **45** |
| the network's own fault as an escalation | **1**: a running site that no fault had touched was `late` until the deadline |

That query ran 2 to 5 s into an attestation of 16 s. A starved thread can stall a whole Go process, because it keeps its processor slot and delays the garbage collector's pauses.
That would silence the site, but attestations ran for about a fifth of the time, so it is only a suspicion. Starvation of the site's process by the other load would look the same.
The change was reverted, since it showed no gain and may have caused this. A starting site's load keeps its low priority, because that site does not serve yet.

## After the revert

Commit 3abc4a54 ran the same scripts and all 36 faults with the traffic seed 731911, on 32 cores with no other program: 145,375 answers. No safety check failed, no follow-up took over 60 s, and no escalation was the network's own fault.
Outside the loss of a store majority, **30 of 98,268 calls failed**, or 141 if a Python call ends after five attempts. The deadline check of `promisecheck` counts 45. The probe variant had only 38 answers.

## Wrong guesses

- A consultation's answer seemed to differ from the saved one. It omits members with a zero value, and it can be the class-level answer, which has another id.
- `promisecheck` rejected the documented `qualifiers` of a profile, which only a consultation's broader queries had.
- The bursts of refusals seemed to follow restarts and reconnections, until the attestations were timed.
- The first build with a leak in its catalog passed the check, because it had none: the site's index already omits a variant of two patients.
- A rehearsal with 36 sites had the same split, and did not show the offline sites.
- One proxy process between the commands and the namespaces ran out of file descriptors after 8 minutes. From then on most calls of the Go client and all attestations failed, so the Go client's failures say nothing about the product.

## Not checked

The entry tier, the usual cohorts, power loss, clock jumps, packet loss, mixed releases, a change of definition, duplicate sites, OpenID Connect, the expiry of a follow-up after seven days, a rollback of the store's majority and the page.
Each fault ran once in a record, and no record covers a commit after 14a0259e. The scripts are not in the repository.
