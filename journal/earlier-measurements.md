# Measurements that only earlier builds have

These runs precede network version 5, and have not been repeated. Unless a section says otherwise, they use `tools/benchmark.sh` and its [conditions](../docs/performance.md#queries).

## 1,000 sites

Commit `0307d491` ran 1,000 sites in 50 regions at 1,000 queries/s on 32 cores, once, for 20 s. No call failed, the p50 was 332 ms and the p99 775 ms, at 21 ms of CPU per query. The targets are 400 ms and 16 ms.

With 2,000 sites, a region with an entry and a store node was killed after 20 of 40 s. No call failed afterwards, and the p99 of the next 4 s was 672 ms.

## Failures at the peak

These are three runs of commit 65a74096, each of 144 s, under the common conditions, with the Go client at 200 queries/s, on 32 AMD EPYC cores. `DURING_LOAD` of `tools/benchmark.sh` signalled the processes, and `iptables` cut the regions off.
Each run has every fault, for 6 to 8 s, in other regions with a store node. A restarted site no longer pauses. The percentages and p99 cover 1,800 to 2,900 calls, from 4 s after the failure until 6 s after the return.
A trace in the entries, which is not in the repository, told which queries exceeded 300 ms because the closing rule needed a paused site.

| fault | 503s at healthy coordinators | p99 ms | waited for a paused site | p99 ms of the others |
|---|---|---|---|---|
| a region is killed | 0, 0, 0 | 2,071, 274, 945 | 12, 0.5, 2.9% | 296, 246, 264 |
| paused | 2, 0, 0 | 2,071, 1,091, 716 | 17, 1.1, 1.9% | 275, 273, 280 |
| cut off | 0, 1, 0 | 286, 1,676, 799 | 0.8, 3.5, 1.3% | 251, 256, 241 |
| killed node by node, over 4 s | 0, 0, 1 | 927, 1,791, 455 | 1.7, 4.7, 1.1% | 290, 295, 297 |
| paused node by node | 0, 0, 0 | 262, 2,022, 264 | 0.3, 4.2, 0.2% | 219, 262, 261 |
| a region and its backup region are killed | 1, 0, 0 | 2,062, 2,097, 2,098 | 11, 25, 8.0% | 334, 337, 300 |
| paused | 1, 2, 3 | 2,060, 2,064, 2,058 | 4.4, 6.9, 9.0% | 281, 291, 283 |
| cut off | 0, 0, 0 | 2,081, 1,088, 1,064 | 19, 4.0, 1.5% | 363, 258, 212 |
| target | 0 | 300 | | |

One of the 86,400 calls failed, while two regions were paused, and no other took over 2.6 s. The first run was checked: every answer was read again, 3,716 were recomputed, and none violated a promise.
That check counted 1,571 needless escalations, which include those for two cut-off regions, because it takes their sites as running.

The next runs shared **16** cores, and their answers were not checked. [Another record](fault-check-final.md#the-last-record) checks such faults against the promises, with smaller cohorts.

| fault, each time for 6 or 7 s | failed calls | 503s at healthy coordinators | p99 ms from 4 s after the failure |
|---|---|---|---|
| a third of the sites are paused, once | 0 | 0 | 370 |
| a third are killed, and [start together](mass-restart.md), three times | 0, 0, 0 | 0, 0, 4 | 267, 281, 367 |

The paused sites' backlog slows the queries of about half a second after their return. The next table is from an earlier commit.

| fault, in one run | result | target |
|---|---|---|
| A store node is dead, and two others restart together after SIGTERM. | no failed call | answers within 20 s |
| A store node is dead, and the other four are killed and started. | answers resume after 7 s | answers within 20 s |
| The 16 largest sites return after five escalations. | the follow-ups are saved after 9 to 12 s | within 60 s |

## Clients that ignore `Retry-After`

In an earlier build, 15,000/s from `http-ignore-retry-after`, which retries after 100 ms, got about 90% as many answers in time as 6,000/s, with a median of about 2 s.
That is at the edge of its target, and one run does not show that it is met; a run on a disturbed host answered [only 800/s](cold-overload.md).

## NATS and gRPC

The [alternative transports](transport-alternatives.md) ran beside the product on one machine of 32 cores, with 400 sites of up to 5,000 patients. Each row is one cold run of 6 s, without the check of the answers.

    CLUSTER_FLAGS="--max-cases 5000" benchmarks/alternatives/benchmark.sh nats 1500 --duration 6s

| transport | queries/s | failed calls | p50 ms | p99 ms | CPU ms per answer |
|---|---|---|---|---|---|
| product | 2,000 | 0 | 236 | 453 | 11 |
| | 3,000 | 107 of 18,000 | 294 | 2,363 | 9 |
| NATS | 1,000 | 0 | 223 | 1,078 | 25 |
| | 1,500 | 0 | 359 | 2,043 | 20 |
| | 2,000, saturated | 19 of 12,000 | 2,133 | 2,883 | 20 |
| gRPC | 400 | 0 | 276 | 1,297 | 60 |

The product holds about twice the rate of NATS at a similar median, so **the target of three times is missed.** Both spend the same on deciding, rendering and saving an answer.

## Follow-ups

    go test ./internal/testbed/endtoend -run FollowUpsCompleteOnce -v -follow-ups 10000 -follow-up-sites 100 -follow-up-live-rate 200

A region with 25 of 100 sites is down for 10,000 queries, and then returns. One of 8 coordinators is killed every 10 s, also in the baseline. Regions are up to 80 ms apart, and no reply stalls.
On 8 AMD EPYC cores, one run saved each follow-up once, within 228 s. Live queries at 200/s had a p99 of 193 ms before and 190 ms during the backlog, and none failed.
