# Performance of the first release

Latency runs from a query's scheduled send time to its saved answer. Errors, budget refusals and needless escalations count as misses.
TLS, audit and fsync are on. Unless a section says otherwise, the cluster has 400 sites with 17 million patients, 60 coordinators and 5 store nodes,
up to 80 ms between regions, 1% of replies stalled for 5 s and 2% of sites offline. All 465 processes and the generator share one virtual machine with
32 AMD EPYC cores and one disk. [Testing](../docs/testing.md) describes the traffic and the checks.

| load | target | measured |
|---|---|---|
| peak, 200/s | p99 ≤ 400 ms | 246 to 251 ms |
| peak with a fault | p99 ≤ 500 ms where the missing sites cannot change the answer | 251 to 451 ms |
| capacity on 32 cores | 5,000/s at p99 ≤ 500 ms | 390 to 413 ms from the third second; **523 to 626 ms over the first 10 s** of a new cluster |
| 2,000 sites | 1,000/s at p99 ≤ 500 ms | on 30 machines 433 and 496 ms warm, and **1,113 ms cold**; on 55, an earlier commit had 388 to 442 ms |
| 1 million answers | ≤ 4 KB each; re-read p99 ≤ 150 ms | 1.0 KB and 104 ms; 3.5 KB and 124 ms with 2,000 sites ([store.md](../docs/store.md)) |
| 200,000-case site | import in 15 s, restart in 2 s, 250 MB | 3.1 to 6.7 s, 0.6 to 1.6 s, 64 MB; 206 MB during a withdrawal ([site.md](../docs/site.md)) |
| cluster start | 3 minutes | 16 to 21 s |

## Peak

A burst from idle on a new cluster. All 12,000 answers were re-read, recomputed and compared with the case files, with no miss or violation.

    go build -o bin/oncopool ./cmd/oncopool
    tools/benchmark.sh bin/oncopool --rate 200 --duration 60s --seed 151

| queries | count | p50 ms | p99 ms | maximum ms |
|---|---|---|---|---|
| all | 12,000 | 204 | 249 | 352 |
| common | 7,555 | 204 | 248 | 316 |
| rare | 3,822 | 205 | 254 | 325 |
| first seen | 623 | 204 | 251 | 352 |
| the first 10 s | 1,941 | 207 | 262 | 325 |

Repeats were 1.6% of the requests to sites. A query took 40 ms of CPU: 15 at sites, 18 at coordinators and 6 in the store. Most of that is
a fixed cost of wake-ups, so it falls to 4.3 ms at 5,000/s. Resident memory was 40 MB per site (at most 63), 105 MB per coordinator and 269 MB per store node.

## Peak with faults

Each figure covers the 10 s of one fault and its recovery. No query failed or escalated needlessly, and the slowest took 2.5 s. A semicolon separates the runs with seeds 121 and 122.

    go test ./internal/testbed/endtoend -run 'TestFaultSchedule$' -v -sites 400 -regions 30 -max-cases 200000 -offline-share 0.02 \
      -rate 200 -hold 10s -check-sample 0.2 -seed 121 -faults pause-site,kill-coordinator,…

| node | killed: settled p99, maximum ms | paused: settled p99, maximum ms |
|---|---|---|
| a site | 436, 2,042; 437, 486 | 436, 2,050; 437, 469 |
| a coordinator | 251, 484; 253, 496 | 254, 809; 251, 818 |
| both coordinators of a region | 328, 582; 269, 622 | 421, 1,014; 402, 838 |
| a store node | 275, 435; 278, 939 | 258, 281; 256, 422 |
| one of each role | 445, 2,056; 449, 610 | 450, 2,453; 451, 2,154 |

A query sent to a paused coordinator waits 100 ms for the client's hedge, which sets p99 in a network of few coordinators.

## Capacity

Each run is a burst from idle on a new cluster, and lasts 10 s unless stated. Runs of `baseline`, the first version (commit `36c6e8f`), alternated with oncopool's. The gRPC and NATS runs are from an earlier commit.
Every answer was re-read and a sample recomputed. A dagger marks a run on a contended host. Only the first NATS run had misses, and the first on a restarted cluster up to 9.
Except in `baseline`, `cluster up` gives each region [its own core](../docs/local-cluster.md).

    tools/benchmark.sh bin/oncopool --rate RATE --duration 10s --check-sample 0.02
    TUNING="-write-interval 30ms" benchmarks/alternatives/benchmark.sh nats 2000 --duration 10s --check-sample 0.01

| system | rate | p99 ms | CPU ms per query |
|---|---|---|---|
| `baseline` | 200/s | 1,794†, 458, 507 | 124 to 132 |
| | 400/s | 903† | 66 |
| unary gRPC | 300/s, writing every 20 ms | 414, 405, 369 | 66 to 68 |
| | 400/s, every 30 ms | 485, 497, 461 | 55 to 58 |
| NATS request-many | 1,600/s, every 20 ms | 91% missed†, 469, 374 | 16 to 17; 22† |
| | 2,000/s, every 30 ms | 527, 462, 451 | 13 to 14 |
| | 2,400/s, every 40 ms | 947 | 13 |
| oncopool | 200/s | 251, 251, 246 | 30 to 33 |
| | 4,000/s | **689**†, 437, 396 | 4.6 to 4.8 |
| | 5,000/s | **570, 626, 523** | 4.2 to 4.4 |
| | 5,000/s, each 2 s after the first | 390 to 413 | |
| | 5,000/s on a restarted cluster, without case files | **569**, 433, 486 | |

At 5,000/s the first 2 s set p99, while every cache is empty, most packets are first releases and the processes take half a million page faults a second. About 25% of the cores
are idle afterwards. That is little slack: on a contended machine, two bursts of 5,000/s failed 11% and 32% of their first 10 s, and one of 6,000/s 22%.

### Overload

A 15-site cluster on 2 cores holds 700/s. In runs of 10 s at 7,000 and 10,000/s, it answered 13,934 and 7,248 queries and refused the rest with 503.
It saved no needless escalation, a coordinator stayed under 135 MB, and p99 was below 270 ms again 1 s after the load ended.
`PINNED` is a script that runs the binary under `taskset`:

    go test ./internal/testbed/endtoend -run 'TestFaultSchedule$' -v -executable PINNED -faults overload -overload-rate 7000 -hold 10s -settle 8s -seed 132

With 400 sites on [10 machines](#growth), two runs of 10 s at 12,000/s returned 503 for 19,101 and for 1 of 120,000 queries, and one at 18,000/s for
94,681 of 180,000. The rest were answered. Checked against the case files, none of the three saved a needless escalation.

## Growth

Virtual machines have 8 AMD EPYC cores, and the network adds 40 or 80 ms between five groups of them. The store has five more machines, and the generators have their own.
Traffic passes through a tunnel in user space, whose CPU is not counted. The machines' speeds can differ by a factor of 2, and vary between runs.
[Local cluster](../docs/local-cluster.md) has the commands; the plans add `--coordinator-procs 2 --store-procs 6 --unpinned`.
Figures marked ‡ are from the earlier commit `39cc0ad`, before the current rules for saturated relays and audit syncs; the others are from `cf78333`.
A latency is that of the worst of 1 to 9 generators. Each row is three runs of 30 s at 1,000/s on one cluster, of which the first is cold.

| sites, regions | machines beside the store's | p50 ms | p99 ms | misses | CPU ms per query | mean coordinator memory |
|---|---|---|---|---|---|---|
| 100, 10 ‡ | 5 | 306, 292, 281 | **610**, 372, 372 | 0 | 7.0, 6.7, 6.3 | 61 to 62 MB |
| 400, 30 ‡ | 10 | 292, 304, 283 | 368, 383, 364 | 0 | 19.0, 17.9, 17.3 | 107 to 111 MB |
| 2,000, 100 ‡ | 50 | 327, 313, 315 | 411, 388, 442 | 0 | 77, 65, 62 | 318 to 356 MB |
| 2,000, 100 | 25 | 377, 341, 331 | **1,113**, 496, 433 | 31, 3, 0 | 77, 64, 60 | 333 to 356 MB |

In the first run of 100 sites, the only generator sent up to 313 ms late, and only the first 3 s had a p99 above 392 ms. With 25 machines, 2,000 sites
needed 18 s from a cold start to come within 500 ms. Steal time was 5 to 6% in each of those three runs, and up to 21% on one machine.
The misses are escalations that a late site might have prevented, an upper bound because those runs had no case files.

Every saved answer was re-read. All were also recomputed in the runs on 50 machines and in each first run, and a tenth in the others. The first runs of
100 and 400 sites were compared with the case files. No check found a violation.

Adding machines adds capacity. These are warm runs of 10 s, one per figure, with 2% of the answers recomputed:

| sites | machines beside the store's | highest rate within 500 ms (p99) | misses | next rate (p99) |
|---|---|---|---|---|
| 400 | 5 | 1,500/s (496) ‡ | 6 | 2,000/s (517) ‡ |
| 400 | 10 | 9,000/s (467, 466) ‡ | 1, 4 | 12,000/s (16% missed, 911) |
| 400 | 15 | 18,000/s (497, and rising at the end) ‡ | 11 | not run |
| 2,000 | 25 | 1,000/s (see above) | 3, 0 | 1,500/s (514) ‡ |

With 400 sites on 10 machines, 5,000/s had a p99 of 429 ms from a cold start and 401 ms ‡ warm, at 6.4 and 5.4 ms ‡ of CPU per query.

## Other paths

Measured on a 32-core AMD EPYC virtual machine. The cluster, the clients and the browser shared 3 of its cores
(`GOMAXPROCS=3 taskset -c 13-15`), with no injected delay. The scripts need Node.js 20, Chromium, Python 3.10 and GNU time.

    oncopool cluster up --dir /tmp/pool --sites 20 --regions 4 --max-cases 50000 --test-results
    tools/paths/requests.mjs /tmp/pool 8467
    tools/paths/imports.py /tmp/pool/nodes/r01-s001/node.toml /tmp/exports 2000 50000

### Requests and commands

Requests are sent one after another. A command's time includes 15 to 19 ms of process start. The script ran three times: the table has the range
of the medians and the largest maximum.

| path | requests per run | median, ms | maximum, ms |
|---|---|---|---|
| re-read: HTTP; `oncopool get` | 200; 20 | 30; 23 to 24 | 36; 39 |
| packets: HTTP; `oncopool get --packets` | 200; 20 | 90; 90 to 91 | 99; 123 |
| verification: HTTP; `oncopool verify` | 200; 20 | 90; 182 to 202 | 103; 214 |
| `oncopool verify` on files | 20 | 20 to 21 | 41 |
| completion of a cancer type, gene or variant, also misspelt | 5 × 100 | 0.7 to 1.6 | 13 |
| interpretation, with 0; 32 context findings | 100 each | 1.0 to 1.4; 1.2 to 1.7 | 9.0; 20 |
| web page with an empty cache, until it shows a saved answer | 10 | 389 to 452 | 789 |
| CDS Hooks `patient-view`, with 5; 2,000; 20,000 variants (10 MB) | 10; 10; 3 | 1.9 to 4.6; 79 to 85; 737 to 790 | 12; 99; 859 |
| CDS Hooks `order-select`, the same charts, with its query | 10; 10; 3 | 58 to 60; 90 to 94; 710 to 757 | 93; 119; 833 |

The first three rows are set by the store connection, which writes every 30 ms when requests follow each other without a pause. A re-read
takes one such interval, and an auditor's read three, because it is logged first. `oncopool verify` makes two such reads.
[store.md](../docs/store.md) has re-reads of large histories.

`oncopool verify` takes 40 ms on the largest documents of `oncopool evaluate --write-documents DIR` (400 sites, 442 KB).
`oncopool site audit` takes 10 ms for 74 rows and 40 ms for 14,939 at a site of 50,000 patients. With `--patient`, which opens the
evidence, it takes 0.15 s and 0.23 s. Larger logs were not measured.

### Imports

One random cohort in each format, with one course and 1 to 8 variants per patient. The study has a copy number matrix of 400 genes, and the
FHIR export has 23 resources per patient, of which 10 are unused laboratory results. `site import` is a first import at a stopped site.
Ranges are over three runs, on a fully loaded machine.

| format | patients | size, MB | `site check`, s | `site import`, s | peak memory, MiB |
|---|---|---|---|---|---|
| CSV | 50,000 | 4.8 | 1.6 to 1.8 | 3.4 to 3.7 | 266 |
| cBioPortal | 50,000 | 48 | 3.2 to 3.3 | 4.6 to 4.7 | 273 |
| FHIR NDJSON | 50,000 | 458 | 9.4 to 9.9 | 11.8 to 12.1 | 371 |

Time and memory grow about linearly. A synthetic case file of 2 million patients with all endpoints imported in 158 s and 7.9 GiB.
`site check` took 89 s and 7.0 GiB for a study of that size, and 88 s and 3.6 GiB for a workbook of a million rows.
[evidence.md](../docs/evidence.md) has the guard's cost for larger sites.
