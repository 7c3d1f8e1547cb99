# The last check of network version 5, on commit b1b20c9d

Two records ran once each, on 400 sites (17.3 million synthetic patients, 465 nodes) at 200 new ids a second for 195 s, on 30 of 32 cores. The machine averaged 60% and 53% busy. A model that wrote none of the fixes ran and judged them.

    python3 tools/record run BINARY TEMPLATE plain --seed 101 --faults kill-sites,pause-coordinators,kill-stores,cut-region,rollback-sites,cut-storelink,cut-homes,wipe-coordinators,cut-side,rollback-store,pause-region,kill-majority,cut-path,kill-regions,loss-region
    python3 tools/record run BINARY TEMPLATE tier --seed 102 --entries 10 --faults kill-entries,pause-entries,cut-entries,cut-entrystore,kill-tier,pause-stores,kill-region,kill-coordinators,pause-sites,mute-region,wipe-store,cut-coordinators,cut-stores,rollback-coordinators,stop-store
    python3 tools/record check RECORD

## Results

| | no tier | tier of 10 |
|---|---|---|
| faults before the crash of all nodes | 14 of 15 | 15 |
| calls of the Go client | 111,043 | 111,049 |
| answers | 36,899 | 37,816 |
| failed calls outside the faults that permit failures | **5 of 101,590** | 0 of 104,280 |
| `oncopool load check` | passed | passed |
| answers that the Python verifier reproduced | 96 of 96 | 95 of 95 |
| promisecheck | **5 missed deadlines** | no violation |
| `checks.py` | **2 of 3,865 escalations needless**; a skipped fault | **1 of 2,182 follow-ups still pending** |

Both checks **failed**. Neither found a lost or changed answer, a doubled site, an exceeded budget or a leaked patient id.

Submissions of the Go client, by the fault in which they started. A star marks a fault that permits failures.

| no tier | calls | failed | coverage escalations | p99 ms |
|---|---|---|---|---|
| `none` | 10,759 | 82 | 52 | 2,150 |
| `cut-homes` | 1,244 | 0 | 7 | 451 |
| `cut-path` | 1,065 | 0 | 5 | 519 |
| `cut-region` | 1,344 | 0 | 0 | 603 |
| `cut-side` ★ | 1,493 | 0 | 1,115 | 2,473 |
| `cut-storelink` | 1,318 | 0 | 5 | 375 |
| `kill-all` ★ | 738 | 738 | 0 | 3,480 |
| `kill-majority` ★ | 1,297 | 942 | 0 | 3,265 |
| `kill-regions` | 1,730 | 0 | 81 | 2,157 |
| `kill-sites` | 1,981 | 0 | 959 | 2,235 |
| `kill-stores` | 1,400 | 0 | 3 | 468 |
| `pause-coordinators` | 1,137 | 3 | 6 | 1,723 |
| `pause-region` | 2,390 | 0 | 7 | 462 |
| `rollback-sites` | 2,996 | 0 | 1,403 | 2,454 |
| `rollback-store` | 2,021 | 0 | 5 | 425 |
| `wipe-coordinators` | 9,090 | 0 | 22 | 395 |

| tier of 10 | calls | failed | coverage escalations | p99 ms |
|---|---|---|---|---|
| `none` | 15,222 | 27 | 20 | 569 |
| `cut-coordinators` | 1,475 | 0 | 1 | 469 |
| `cut-entries` | 1,162 | 0 | 1 | 855 |
| `cut-entrystore` | 1,411 | 0 | 0 | 726 |
| `cut-stores` | 1,255 | 0 | 0 | 554 |
| `kill-all` ★ | 685 | 683 | 0 | 3,346 |
| `kill-coordinators` | 1,204 | 0 | 0 | 456 |
| `kill-entries` | 1,296 | 0 | 1 | 453 |
| `kill-region` | 2,011 | 0 | 9 | 584 |
| `kill-tier` ★ | 1,775 | 0 | 0 | 1,568 |
| `mute-region` | 1,380 | 0 | 4 | 1,136 |
| `pause-entries` | 1,291 | 0 | 1 | 792 |
| `pause-sites` | 1,078 | 0 | 645 | 2,264 |
| `pause-stores` | 2,273 | 0 | 0 | 611 |
| `rollback-coordinators` | 1,988 | 0 | 2 | 405 |
| `stop-store` | 1,404 | 0 | 1 | 511 |
| `wipe-store` | 5,107 | 0 | 4 | 507 |

Of the failures under `none`, all but two without a tier ran into a starred fault.

## Violations

- **Two saved answers escalated for five healthy sites** (`site/needless`). `pause-coordinators` had paused both coordinators of their region and one of its backup region, and the answers list them as `offline`. A site has only one backup stream, so these probably had no running relay. The [fault model](../docs/fault-model.md) counts such a region as down, but the network's own fault still decided two answers. The logs do not show the streams. This is [open](bugs/bug-sites-without-a-route-are-saved-as-offline.md).
- **Four calls missed the deadline at the start of that fault.** One of those sites was shed, and the retry came too late. This matches the known issue `SitesWithoutARouteFailQueries`.
- **One call missed it 0.9 s after `kill-majority` had ended,** just as `cut-path` began. Sites were missing, and the entry gave 503 because it had lacked the store within the last 5 s. This resembles `IdleEntryFailsQueriesAfterAStoreOutage`; the missing sites were not identified.
- **`loss-region` did not run** (`record/complete`). `wipe-coordinators` took 42 s of its 11: the six coordinators served reads at once, but the last was ready only after 37 s. The probable cause is the [paced loading of catalogs](catalog-loading.md); the logs do not say. No call failed meanwhile. The run was not repeated.
- **One follow-up with the tier was pending 60 s after the last restart** (`follow-up/pending`). Its flagged suggestion lacked six late sites, and six that refused for budget. The manual defers a follow-up while lacking sites could change the result, so the check is probably too strict. The logs do not confirm that.

## Not covered

No check covered packet loss, stalled replies, power loss, full disks, clock jumps, a rollback of the store's majority, backups and restores, sign-in providers, attestations, a change of definition, duplicate sites, mixed releases, the time from a site's return to its follow-ups, or whether missing sites changed an unflagged answer. Nor did any cover clinical correctness, FHIR, OMOP, CDS Hooks or the pages. Each fault ran in only one of the two layouts.

## The other checks of that commit

The model that had written some of the fixes ran these.

| check | result |
|---|---|
| The 144 scripts for faults of fc7bf43e | 139 pass |
| The 175 scripts for faults of af72ff6 | 173 pass |
| The 20 cluster, 8 deployment and 7 region scripts; the clinical, input, report and CDS Hooks cases | all pass |
| `TestPreviousReleaseUpgradesAndGoesBack` with fc7bf43e | passes: 1,474 answers under load, the slowest in 0.22 s |
| The demo from a fresh clone, from `go install` and from the release archive | each ran |
| `go test ./...` in a fresh clone on 2 cores, with an empty build cache and without the optional programs on `PATH` | passes in 35 minutes |
| [The peak](speed-on-one-machine.md#the-peak-after-the-last-fixes), on the preceding commit, which differs in the reading of case files | p99 203 to 210 ms, against 200 to 210 |

| failing script | reason |
|---|---|
| `limits/starved-site-counts-as-late` | [Total silence](../docs/fault-model.md#total-silence-is-a-failure) |
| `store/power-loss-drops-replay-rows`, `store/site-backup-before-import-does-not-serve` | Known issues |
| `record/hedging-sustains-overload` | [Open](bugs/bug-hedges-sustain-a-saturated-core.md), and perhaps worse than before the last fixes |
| `coverage/outdated-packet-hides-later-courses`, `notation/misread-notation` | [Outdated controls](outdated-fault-scripts.md). The first one's reviewed replacement passes |
| `store/rollback-after-restore-not-suspended` | A coordinator did not answer before the fault. It passed four further runs. Probably two concurrent scripts took one port: that caused all 10 such failures among 48 concurrent copies of its setup. The first run's logs were not kept |

`recovery/store-init-refused-with-four-nodes` passed here and failed on an earlier commit of the same day. Its [known issue](bugs/bug-restored-store-waits-for-unstarted-node.md) depends on timing.
