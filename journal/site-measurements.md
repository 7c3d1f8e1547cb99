# Measurements of the first release's site

On a 32-core AMD EPYC virtual machine that was running other work.

| figure | value | method |
|---|---|---|
| replay with its audit row | 0.56 to 0.65 µs, no allocation | `go test ./internal/site -run NONE -bench Replay` |
| ask in a cold burst, with evicted processor caches and without network and disk | 1.07 to 1.13 µs | `go test ./internal/site -run NONE -bench ColdBatches -benchtime 1x` |
| `site import` of 200,000 patients | 3.1 to 3.3 s for the first version; 5.7 to 6.7 s for a later one, until the running site serves it | three runs each, on 5 cores |
| restart of a 200,000-patient site, to ready | 0.57 to 0.68 s with 1 region, 0.89 to 1.01 s with 30 and 1.52 to 1.64 s with 3, whose round trips to the store differ | three SIGTERMs and three SIGKILLs in each local cluster, with `--max-region-rtt 80ms`; a million first releases add 0.6 s (`go test ./internal/site/ledger -run NONE -bench Load`) |
| its resident memory | 64 MB after 10,000 queries; 202 to 206 MB at the peak of a withdrawal, which takes 4.4 to 4.8 s, and 95 to 98 MB after it | `/proc/PID/status` |
| first releases that waited for a block, in a burst from idle | 0 of 8,035 at 200 queries/s; 58 of 36,294 at 5,000/s, all at the 2,000-patient site | `oncopool load` on 12 sites at 80 ms; `block_waits_total` |
| queries that met a refusal in a simulated year | 0 of 9 million, on 40 sites with monthly refreshes and no crashes. The smallest sites used 28% of their limit, so they need a higher one in their fourth year | `go test ./internal/site -v -run Year -timeout 30m -year-queries 9000000 -year-sites 40 -year-max-cases 200000` |

## After the budget blocks were resized

On a 32-core AMD EPYC virtual machine that was running other work.

| figure | value | method |
|---|---|---|
| replay with its audit row | 0.82 to 0.87 µs, no allocation | `go test ./internal/site -run NONE -bench Replay` |
| first releases that waited for a block, at 200 queries/s from idle | 0, 0 and 1 of 6,330 | `oncopool load` for 10 s on 12 new sites at 80 ms; `block_waits_total` |
| points forfeited by 40 crashes | 769 of 75,000 | SIGKILL of an idle site in a local cluster |
