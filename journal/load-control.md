# Credit for sites, the entry's window, and what counts as a timeout

## Problem

The first version of the [rebuilt path](query-path.md) passed its tests only after two had been loosened: a burst of 500 from idle took three round trips, and a collapsed
window overshot four times. The test of overloaded sites failed in 1% of its runs. At the peak, 2 or 3 of 6,000 queries escalated needlessly, and a cold 4,000/s collapsed.

## Site credit

The relay has to tell a queue from a constant delay. Latency alone cannot.

| signal | result |
|---|---|
| replies in the last two seconds, the latency's trend and a 10 s backlog timer | the first version; it throttled a burst from idle |
| queueing delay per request ahead, as in TCP Vegas | rejected by calculation: a step to 700 ms shrinks the credit to 1 over 15 round trips |
| the site sheds and says so | not built: a site cannot see a queue on its link |
| **the time between the replies to one round** | a constant delay gives 0, and a queue its service time; the burst takes one round trip |

The estimate is the latest gap, and grows at most fourfold per reply, because one gap is usually a commit. Its limit: a site that answers a whole batch in one write shows no gap.
Then only two coarse rules hold, 2,048 unacknowledged requests and no request that the last latency would make useless, and the entry's window does the work.

Shedding a request after 300 ms without credit was tried and withdrawn. The entries then asked the other streams, and the test of overloaded sites saved about 100 escalations.

## The window

Failures of `TestOverloadedSitesCauseNoEscalationAndLatencyRecovers`, whose scheduling is not deterministic. In each, latency was still high 2 s after the overload.

| window | failures |
|---|---|
| a new credit is judged by a query that started behind a full window; this restored the test of the overshoot | 2 of 40 |
| and the base latency rises only after two equal samples | 7 of 200 |
| and a query of the same instant is ignored; not kept | 3 of 300 |
| **and no doubling after a reduction; growth in proportion to the remaining delay** | 0 of 400 |

Two traces showed the cause. One entry took the others' queue for a constant delay and doubled from 4 to 144, while they gave way.

Three more changes came from profiles of a cold overload, and were not measured alone:

- Every excess query held its connection for 600 ms before its refusal. The queue is now at most one credit long, unless the credit is still doubling.
- Each response of a backlog caused a survey of all sites, which was 31% of the coordinators' CPU. A query now sleeps while replies keep arriving.
- 60 loaded entries doubled together, on a base latency that already contained the queue. The first fix assumed that all entries were loaded, and refused 140 of a batch of 750 at a single one.
  An entry now estimates their number from the gaps in its relays' gather ids.

## Timeouts

| wrong result | cause | change |
|---|---|---|
| 2 or 3 needless escalations in 6,000 | a site was offline after 3 s of silence, although its pause ended within the deadline | it is late until its stream closes, as in the first release |
| one in a rolling upgrade | probably first rounds had spent the retry budget, so a stalled request was never repeated | half is reserved for waiting queries, and an unrepeated request is shed |
| escalations under simulated overload | a site's other streams kept one of them silent for 1 s | see below |

| an entry saves no timeout | seeds with an escalation, `-run LatencyIsNormal/overload` |
|---|---|
| never | about 1 in 4 |
| while its last epoch reduced the credit | 1 of 60 |
| from a stalled epoch until the credit suffices | 1 of 120 |
| **for a query that starts within 2 s of a refusal, or overlaps one** | 0 of 200 |

## Size

Entry, relay, flow and gather have 25 named constants for the load and timing of queries, against 50 in the first release and an aim of 15. That leaves out cache sizes, inline factors and the mesh.
They also have more code than before, about 3,700 lines against 2,400. Bounds, definitions, timings and the second path came on top of what was removed.

## Batching intervals

Two experiments on 32 cores decided nothing, because the host took up to a quarter of the processor time. Their code was not kept.

- Rounds that grow with the square of the rate, at a cold 5,000/s: 259, 12 and 8,499 errors in 50,000, against 2,774, 89 and 359. The worst run of each was disturbed.
  A [threshold](site-query-cost.md) was kept instead.
- Shorter rounds and store batches. With a quarter of both slopes, 2,000/s had p50 226 and p99 398 ms, against 272 and 568. All its runs at higher rates were disturbed and failed,
  as did a disturbed run of the defaults. Between 1,000 and 4,000/s the intervals, and not the processor, probably set the latency.

## Result on one machine

[Performance](second-release-performance.md#one-machine) has three alternating runs of a417871 and 4eecf71. Its cold runs at 5,000/s are the three of 76993f0 above, before the threshold.
