# Stragglers and the first half second

## Problem

At the peak, p50 was 167 ms against a floor of 142. p99 was 246 to 499 ms, although `evaluate` predicted only 0.41% waits, and most of the slowest queries waited briefly.

## Tracing

A temporary build logged each query's phases, the response that completed its first round, and every decision with the sites that it lacked.
On 16 cores the cluster saturated (p50 353 ms), so that trace showed only queueing. These figures are from 32 cores, with one run of 40 s and 8,000 queries per row.

| paths | closes without stragglers | seed | p50 ms | p99 ms | patients at late sites | over 197 ms | of those, in the first 0.5 s | of those, waits for a few sites |
|---|---|---|---|---|---|---|---|---|
| two | no | 7 | 167.0 | 255 | 1.02% | 264 | 72 | 46 |
| two | yes | 7 | 162.2 | 233 | 1.10% | 154 | 53 | 47 |
| two | yes | 1 | 161.5 | 286 | 1.41% | 119 | 38 | 69 |
| [one](adaptive-paths.md) | no | 7 | 167.8 | 229 | 1.02% | 162 | 63 | 47 |
| one | yes | 7 | 158.3 | 260 | 1.18% | 121 | 57 | 47 |
| one | yes | 1 | 158.5 | 201 | 1.46% | 84 | 7 | 68 |

p99 is below 200 ms only if under 80 queries are slower. The waits for paused sites take most of that allowance, and the cold start takes the rest.
Three quarters of those waits are for the evidence coverage, which no margin of the wait rule can change.

## Stragglers

1% of the replies stall, so nearly every query has a stalled site in a distant region, and ended with its retransmission.
The entry now closes from 100 ms on without up to one such site in 80, if their tight bounds are known and the answer has no flag.
That gains 4.8 ms of the median with two paths, and 9.5 ms with one. It omits a further 0.08 and 0.16% of the patients.

The first version omitted a holder beside 8 packets, because the answer had no flag. It now needs 40 packets, or stragglers without patients.

## The first half second

In the brief waits, most sites were late at once. In a local run of 3 s, no charge waited for a budget reservation, but a tenth of the ledger commits took over 64 ms.
The first queries' saves took 160 to 300 ms as well, and the stores share that disk. Each site's first commit extended its empty ledger segment, so 400 syncs had to allocate blocks together.
A site now allocates them when it starts.

## Wrong guesses

- Shed sites kept no slow query open, in any of the six runs.
- The decision takes 1 ms at p90 and 3 to 4 ms at p99. An entry has 3 queries a second, so its mutex is no cause.
- Further requests for bounds occur in up to 1% of the queries, but delayed at most 6 in a run.
- The sites' reply caches were already allocated and touched before the first query.
