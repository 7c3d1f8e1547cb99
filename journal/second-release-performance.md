# Performance of the second release

These figures stood in the manual. Later fixes outdate them: answers wait for more late sites, and the load's requesters no longer share their connections.
The runs on separate machines could not be repeated, and some on one machine were never checked.

Latency runs from a query's scheduled send time to its saved answer. Cells give p50/p99 in ms for each run.

The default load is 200 queries/s for 20 to 40 s, with ordinary tokens. The cluster has 400 sites with 17 million patients, 60 coordinators and 5 store nodes.
2% of sites are offline, 1% of replies stall, and each site is paused 1% of the time. A fifth of the queries arrive in bursts.
[Testing](../docs/testing.md) describes the traffic and the checks.

## One machine

All processes share 32 AMD EPYC cores, and the two releases ran alternately. `NODE_BINARY` selects another release.

    tools/benchmark.sh bin/oncopool --duration 30s --seed 41 --unlimited-token

| load | target p99 | second release | first release |
|---|---|---|---|
| cold, unlimited token | | 163/273, 162/289, 163/292 | 401/2,043, 398/2,047, 398/2,047 |
| cold, seed 42 | 200 | 163/207, 163/219, 163/212 | 483/2,119, 483/2,119, 484/2,119 |
| then 4,000/s for 8 s, `--client http` | | 323/403, 321/403, 327/419 | 586/2,171, 582/2,169, 583/2,169 |
| then 6,000/s | 400 | 359/459, 362/469, 360/460 | 842/1,511, 671/1,124, 752/1,282 |

Only the first row's answers were checked. It had no miss, late sites held 1.2 to 1.3% of the patients, and a query cost 47 to 51 ms of CPU (first release: 32 to 36).
At 6,000/s, 4 or 5 of 48,000 queries failed. A cold cluster holds less: at 5,000/s, 0.2 to 6% failed.

## Separate machines

`oncopool cluster plan` places the nodes on AMD EPYC virtual machines, and `oncopool load --burst-share 0.2 --pause-share 0.01` sends the traffic.
Five groups lie on a ring, with round trips of 20 ms within a group and 40 or 80 ms between groups. The floor is 165 ms.
Traffic passes through tunnels in user space, with an MTU of 1,500 bytes. The hosts are shared, so p99 varies by over 100 ms.
The [journal](field-measurements.md) has each run's build and checks.

### Field layout

Each group has 8 cores for coordinators, 8 for sites and 4 for a store node.

| condition | target p99 | second release | first release |
|---|---|---|---|
| cold, five minutes | 200 | 175/284 | |
| cold, alternating | 200 | 174/215, 177/381, 184/290 | 486/755, 495/1,799, 514/2,068 |
| 47 therapies | | 177/222 | |
| a third of profiles at under 40 sites | | 183/2,052 | 512/2,236 |
| 0.1% packet loss | 220 | 187/329 | 491/2,130 |
| 1% packet loss | 250 | 220/474 | 536/2,217 |
| one small site 800 ms late | | 180/246 | 498/1,807 |
| another coordinator at 5% CPU | | 179/240 | 557/1,837 |
| another coordinator loses 15% | | 179/908 | 512/2,213 |
| a fifth of sites on one slow disk | 400 | 192/1,229 | 498/1,264 |
| every site takes 700 ms, 20/s | | 893/1,520 | 986/1,777; 0.5% fail |
| rolling upgrade, no pauses | | 189/486 | |
| therapy switch, no pauses | | 205/557 | |
| store growth, no pauses | | 170/276 | |

No query of the second release failed in these runs. Needless escalations were 1 in the five minutes and 2 with the slow disk.
In three runs, 1 or 2 of about 4,500 answers with figures differed from the all-sites answer without `missing_could_change_top`.
In the five minutes, late sites held 1.0% of the patients, and 0.5% of queries took over a second.
A cold query costs 217 KB between machines and 79 ms of CPU; in the first release, 168 KB and 53 ms.

The next table gives p99 in the 5 s after a node is paused, cut off and killed. Its first four rows count only answers that their missing sites cannot change.

| failed node | target | p99 |
|---|---|---|
| site | 220 | 240, 216, 222 |
| coordinator | 220 | 215, 218, 257 |
| store node | 250 | 262, 248, 291 |
| machine of 12 coordinators | 300 | 366, 353, 1,842 |
| the query's own coordinator | 400 | 418, 301, 195 |

The median recovers 2 to 6 s after ten seconds of overload or 20% loss.

### Hospital layout

Each site has a machine of one core. Each region and store node has two cores. A hospital receives 0.2 Mbit/s at 200 queries/s.

| condition | target p99 | second release | first release |
|---|---|---|---|
| five minutes (first release: 30 s) | 200 | 183/281 | 514/1,441 |
| 20 sites on slow, lossy links | 300 | 257/345 | 520/2,209 |
| 1,000/s | 220 | 243/419 | 586/2,223 |
| 3,000/s for 15 s, Go client | 300 | 51% fail | 79% fail |
| 6,000/s for 10 s, plain client | | 42% fail | 53% fail |

### 2,000 sites

100 regions share 15 machines of 8 cores, with an MTU of 60,000 bytes.

| rate | target p99 | second release | first release |
|---|---|---|---|
| 200/s | | 238/386 | 527/1,497 |
| 500/s | | 442/1,000 | 631/1,374 |
| 1,000/s, cold | 350 | 36% fail | 55% fail |

## Imports

`site import` with `GOMAXPROCS=2` on a busy machine. The CSV files are from `oncopool synth`, and the others from `tools/paths/imports.py`.

| format | patients | CPU-seconds | peak MiB | runs |
|---|---|---|---|---|
| CSV | 200,000 | 12 | 405 to 449 | 2 |
| CSV | 2 million | 127 | 3,096 | 1 |
| cBioPortal | 10,000 | 1.2 | 86 | 1 |
| cBioPortal | 100,000 | 9.4 | 355 | 1 |
| FHIR | 10,000 | 3.5 | 114 | 1 |
| FHIR | 100,000 | 30 to 38 | 612 to 678 | 3 |
