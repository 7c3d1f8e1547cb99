# The faster design on one machine

The previous release, fc7bf43e, and b372a651 alternated on 32 virtual AMD EPYC cores, under the common conditions. b372a651 has the [common rounds](common-rounds.md), the [cheaper entry](entry-cost.md), [site](site-round.md) and [decision](answer-cpu.md).
The cores waited 1 to 6 s per run for their host, and 14 s in the runs of 2,000 sites with seed 4326 of fc7bf43e and 4336 of b372a651. [The manual](../docs/performance.md) has the flags and durations.
The traffic with regimens and the consultations followed the peak on its cluster, and 6,000/s followed 3,500/s. Every answer was read again and 1% recomputed, without a violation. Only b372a651's first peak had the case files.

| load | seed | build | failed calls | p50 ms | p99 ms | waiting % | CPU ms: all; coordinators, sites, store |
|---|---|---|---|---|---|---|---|
| peak | 4311 | fc7bf43e | 0 | 158.5 | 193.4 | 0.45 | 37.00; 15.14, 17.04, 4.82 |
| peak | 4321 | fc7bf43e | 0 | 158.7 | 210.9 | 0.44 | 37.37; 15.40, 17.15, 4.82 |
| peak | 4331 | fc7bf43e | 0 | 159.3 | 190.4 | 0.47 | 38.96; 16.16, 17.71, 5.09 |
| peak | 4311 | b372a651 | 0 | 158.5 | 189.8 | 0.34 | 36.17; 16.13, 15.00, 5.04 |
| peak | 4321 | b372a651 | 0 | 157.8 | 201.0 | 0.60 | 34.08; 15.29, 14.17, 4.62 |
| peak | 4331 | b372a651 | 0 | 157.9 | 189.4 | 0.45 | 34.73; 15.57, 14.37, 4.79 |
| regimens | 4312 | fc7bf43e | 0 | 161.7 | 209.7 | 1.22 | 39.94; 17.09, 17.64, 5.20 |
| regimens | 4322 | fc7bf43e | 0 | 159.7 | 191.9 | 0.80 | 40.94; 17.28, 18.29, 5.38 |
| regimens | 4332 | fc7bf43e | 0 | 160.8 | 198.3 | 1.12 | 39.76; 16.70, 17.85, 5.21 |
| regimens | 4312 | b372a651 | 0 | 160.6 | 364.0 | 1.54 | 36.37; 16.38, 14.71, 5.28 |
| regimens | 4322 | b372a651 | 0 | 157.4 | 191.1 | 0.72 | 33.81; 15.21, 13.91, 4.69 |
| regimens | 4332 | b372a651 | 0 | 159.3 | 195.1 | 1.02 | 37.90; 17.01, 15.51, 5.38 |
| consultation | 4313 | fc7bf43e | 0 | 271.1 | 1282.5 |  | 68.77; 32.96, 23.76, 12.05 |
| consultation | 4323 | fc7bf43e | 0 | 274.2 | 1102.9 |  | 69.02; 32.99, 24.07, 11.96 |
| consultation | 4333 | fc7bf43e | 2 | 268.2 | 1069.8 |  | 66.35; 31.53, 23.41, 11.41 |
| consultation | 4313 | b372a651 | 3 | 260.1 | 2049.2 |  | 65.30; 34.04, 19.71, 11.55 |
| consultation | 4323 | b372a651 | 1 | 255.4 | 2048.6 |  | 61.14; 30.54, 19.72, 10.88 |
| consultation | 4333 | b372a651 | 9 | 262.6 | 2051.4 |  | 65.27; 32.69, 20.79, 11.79 |
| 3,500/s | 4314 | fc7bf43e | 1028 | 410.5 | failed | 4.27 | 7.95; 4.77, 2.10, 1.08 |
| 3,500/s | 4324 | fc7bf43e | 1256 | 433.5 | failed | 5.57 | 8.10; 4.85, 2.16, 1.10 |
| 3,500/s | 4334 | fc7bf43e | 416 | 364.0 | failed | 1.00 | 7.76; 4.63, 2.08, 1.06 |
| 3,500/s | 4314 | b372a651 | 940 | 391.9 | failed | 5.16 | 7.85; 4.89, 1.85, 1.12 |
| 3,500/s | 4324 | b372a651 | 358 | 366.0 | failed | 3.88 | 7.75; 4.79, 1.79, 1.16 |
| 3,500/s | 4334 | b372a651 | 216 | 367.5 | 2451.6 | 1.09 | 7.73; 4.74, 1.85, 1.14 |
| 6,000/s | 4315 | fc7bf43e | 8015 | 1426.4 | failed | 16.45 | 6.07; 3.94, 1.39, 0.75 |
| 6,000/s | 4325 | fc7bf43e | 8925 | 1446.0 | failed | 11.29 | 5.98; 3.79, 1.42, 0.77 |
| 6,000/s | 4335 | fc7bf43e | 5805 | 725.0 | failed | 12.58 | 5.79; 3.69, 1.33, 0.76 |
| 6,000/s | 4315 | b372a651 | 3645 | 586.8 | failed | 7.62 | 5.93; 3.87, 1.23, 0.84 |
| 6,000/s | 4325 | b372a651 | 4541 | 635.5 | failed | 10.31 | 5.89; 3.81, 1.23, 0.86 |
| 6,000/s | 4335 | b372a651 | 3661 | 608.7 | failed | 9.00 | 5.87; 3.80, 1.23, 0.84 |
| 2,000 sites | 4316 | fc7bf43e | 0 | 328.8 | 1491.8 | 4.45 | 118.23; 54.08, 52.64, 11.51 |
| 2,000 sites | 4326 | fc7bf43e | 0 | 348.2 | 1338.5 | 3.80 | 118.87; 54.36, 53.19, 11.33 |
| 2,000 sites | 4336 | fc7bf43e | 0 | 357.9 | 1034.6 | 2.95 | 120.59; 55.74, 53.74, 11.10 |
| 2,000 sites | 4316 | b372a651 | 0 | 269.4 | 1323.2 | 6.68 | 112.65; 52.20, 49.07, 11.38 |
| 2,000 sites | 4326 | b372a651 | 0 | 270.6 | 699.5 | 3.88 | 109.92; 49.99, 48.42, 11.51 |
| 2,000 sites | 4336 | b372a651 | 6 | 327.1 | 1762.6 | 6.81 | 115.80; 53.54, 50.67, 11.59 |

1,000 sites at 1,000/s, NATS and gRPC were not run again.

## What the fixes had cost

f34d8ada, which has method 5 and network version 5 but none of this work, alternated with fc7bf43e at 3,500/s, with a profiler beside both. It took 8.6 and 8.8 ms of CPU per call against 7.5 to 7.6, and failed 4 and 9% of the calls against up to 1%.
Its third run lost 347 s of its cores to the host, and failed 70%. b372a651 has won that CPU back, and no more: 7.7 to 7.9 ms against 7.8 to 8.1.

## What stands in the way

At 3,500/s the cores are full, and the profile of fc7bf43e is flat. The coordinators take 60% of the CPU. Their largest parts are the system calls of the transport with 15%, the posterior with 12%, and rendering with 6%.
Each of 60 entries sends a query to 30 relays, so a pair exchanges under 60 queries a second, and few frames share a write. Fewer entries would batch them, at the price of a further hop. That was not tried.

## Consultations became slower

Their p99 is the deadline in all three runs, so over 1% wait that long for a site. We expected the [overlap of their steps](narrow-profiles.md) to shorten the tail, as it had on 15 sites. It shortened only the median, by 6 to 19 ms.

The speed work is not the cause. f34d8ada alternated with e06f9958 on cold clusters, with the same three seeds:

| build | failed calls | p50 ms | p99 ms | CPU ms |
|---|---|---|---|---|
| f34d8ada | 7, 0, 11 | 281, 271, 276 | 2,049, 2,049, 2,050 | 73, 67, 71 |
| e06f9958 | 4, 0, 5 | 261, 253, 259 | 2,049, 2,049, 2,047 | 67, 59, 63 |

So the tail came with method 5 and network version 5. Only 6 to 12 of the 4,000 exact answers closed at the deadline, so most of these waits should be those of a broader query or another endpoint. A [replay](consultation-waits.md) found the rule.

## The peak after the fixes at the limits

975dd73d and fc7bf43e alternated on 32 idle cores, for 60 s each from a cold start, without case files. No call failed, and the check found no violation.

| seed | p99 ms: fc7bf43e, 975dd73d | CPU ms | of that, store | queries that wait |
|---|---|---|---|---|
| 5311 | 200, 200 | 37.9, 37.2 | 5.0, 5.8 | 0.91, 0.98% |
| 5321 | 198, 216 | 37.9, 36.5 | 4.9, 5.7 | 0.44, 1.01% |
| 5331 | 199, 203 | 37.3, 38.3 | 4.9, 5.9 | 0.73, 1.06% |

The lead in CPU of the earlier comparison, 34 to 36 against 37 to 39 ms, is gone, and more queries wait. The seeds differ from that comparison's, and no fix was measured alone.
The store's share may be the [shrinking leases](bugs/bug-idle-leases-accumulate.md). The waiting share is at the 1% beyond which the p99 jumps.

## The peak after the last fixes

fc7bf43e and e434c132 alternated on 32 idle cores, for 60 s each from a cold start, with seed 7411 and the case files. No call failed, and the check found no violation. The p99 counts no needless escalation as a miss.

| pair | p50 ms: fc7bf43e, e434c132 | p99 ms | CPU ms | queries that wait | needless escalations |
|---|---|---|---|---|---|
| 1 | 161.2, 161.4 | 210.3, 210.3 | 37.9, 37.7 | 0.85, 0.95% | 7, 1 |
| 2 | 160.5, 160.8 | 202.5, 204.1 | 36.2, 36.6 | 0.84, 0.97% | 7, 1 |
| 3 | 160.1, 160.5 | 200.2, 203.4 | 35.4, 35.4 | 0.80, 0.95% | 7, 1 |

All fixes together cost about 0.3 ms of the median, 0 to 3 ms of the p99, and a further 0.1 to 0.15% of waiting queries. No fix was measured alone, and one seed shows nothing of the spread between seeds.
The new build has 17 or 18 more escalations of 12,000, for a reason that was not examined. The second run's host was disturbed.
