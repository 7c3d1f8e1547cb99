# Faults at 2,000 sites

## Question

One machine cannot run 2,000 sites at 200 queries/s without saturating, so every miss there can be blamed on the processors. It also cannot lose the power of one host.
On separate machines, does a power loss, a starved machine, a region's outage, a partition or 1% packet loss lose an answer, save a healthy site as missing, or fail a call of the Go or Python client?

## Method

The layout is that of [the speed runs](speed-on-separate-machines.md#method), under the common conditions, without a delay to the clients' machine.
One machine holds the coordinators of six or seven regions, the sites of as many other regions, and on five machines a store node. `oncopool load` sent 200 queries/s as 2,000 Go clients, and 100 Python clients sent 4 a second.
A scratch build of the generator wrote out each call's attempts and each answer's missing sites. A script compared those with the faults and the sites' pauses.

Every answer was read again after the run, and 2% were recomputed from their packets. No run had the case files, so none shows whether an escalation was needless. *Steal* is the cores that 14 machines lost to their hosts.

## Five faults in 180 s

| failed calls of the Go client | calls | 9b5498c0, steal 27 | 9b5498c0, steal 14 | 9a80347b, steal 15 | 29ff3596, steal 16 |
|---|---|---|---|---|---|
| before the first fault | 3,632 | 90 | 6 | 0 | 0 |
| a machine with a store node loses power for 10 s, and restarts | 5,302 | 1,509 | 1,540 | 307 | 178 |
| a machine has 3 of its 8 cores for 20 s | 5,577 | 1 | 0 | 0 | 0 |
| a region is paused for 12 s | 3,875 | 43 | 0 | 0 | 0 |
| a machine with a store node is cut off for 12 s | 4,266 | 665 | 7 | 0 | 0 |
| every machine loses 1% of its packets for 20 s | 5,390 | 3 | 0 | 0 | 0 |
| the whole run | 36,000 | 2,320 | 1,553 | 307 | 178 |
| Python client, the whole run | 720 | 70 | 44 | 6 | 7 |

All runs had one seed. The second and third ran on the same machines, which is one pair and not three. The fourth had the Go client of the third.

- **No answer was lost or changed** in any run. In the second the checker, of the later build, counted as many violations as recomputations, 658. Method 5's records had changed between the two builds; the messages were not kept.
- **No healthy site was saved as offline, or as late at the deadline,** in any run. Each such site was paused, or on the machine with the fault. That probably explains the 919 escalations of [an earlier partition](speed-on-separate-machines.md#a-partitioned-machine), which the check had called needless.
  Five answers of the third run closed at the deadline with shed sites. They are flagged escalations for `no_clear_benefit`.
- **The power loss still fails 3 to 6% of its calls.** That machine's sites take the coverage to about 0.9, so most queries wait for every site. The first attempt gets 503 after 2.1 to 2.5 s, and the second has too little time.
  In the third run about two thirds name a site on another machine that paused around the query's start. The others fall in the restart, and name sites of the restarting coordinators that were offline or paused.

## What changed between the builds

The first attempts of the failed calls showed three causes: [hedges that doubled the load](bugs/bug-hedges-double-an-outage.md), [a site that resumes as the wait ends](bugs/bug-site-resumes-as-the-wait-ends.md), and the first second of an outage, in which a further stream was not asked.
They were fixed together, so the table shows no fix alone. For the hedges, a scratch client alternated between hedging after 700 ms and only on silence, with a partition of 10 or 12 s in each period of 35 s:

| partitioned machine | failed calls with hedges | only on silence |
|---|---|---|
| first | 35 | 73 |
| second | 36 | 9 |
| third | 150 | 76 |
| third, again | 105 | 23 |
| first, again | 32 | 39 |

That is 358 against 220, but two of five pairs point the other way.

Wrong guess: that the hedges explained most failures. Without them, the queries of the outage's first second and those beside a resuming site still failed.

## Other faults, on 9b5498c0

| fault | result |
|---|---|
| The clocks of three machines jump by 3 hours in both directions, and back after 15 s | 1 of about 4,200 calls failed |
| One machine's disk is limited to 300 operations/s for 20 s | none failed |
| All 15 machines lose power, and restart after 6 s | Nothing was lost. Half of the calls succeeded again 17 s after the restart, and nearly all after 25 s. The sites of the slowest machine were offline until they had started |

One requester got 429 at about 60 of 150 profiles, after the leases of a dozen outages had been forfeited. [Idle leases now shrink](bugs/bug-idle-leases-accumulate.md).
One site resumed from a pause of 9.5 s while its coordinators were cut off, and took 4 s to attach to its backup region. That was not traced.
The largest coordinator had 718, 779 and 801 MB after 3, 6.5 and 9 minutes of load.
