# Why over 1% of the consultations wait until the deadline

## Problem

At the peak their p99 [rose from 1.1 to 2.05 s](speed-on-one-machine.md#consultations-became-slower) with method 5, and up to 11 of 4,000 failed or were incomplete.

## Which queries wait

A build that logged each wait ran 3,500 consultations on the benchmark's 400 sites, at 35 a second on six cores. Those cores were too few for its timings. In its last 2,000 consultations, 18 queries closed at the deadline: 15 under another endpoint, and 13 as `no_clear_benefit`.

The saved packets of those 2,000, which are 7,373 queries, were then replayed ten times with new pauses. A consultation's parts shared them. Cells count the queries that still waited after 0.6 s, and in brackets those whose result all sites change.

| the answer without the paused sites | exact and broader queries, of 25,600 | other endpoints, of 48,130 |
|---|---|---|
| has no figures | 58 (15) | 101 (7) |
| is an escalation with figures | 44 (10) | 272 (84) |
| is a suggestion | 4 (2) | 20 (5) |

So 2.0% of the consultations wait that long, and only 0.53% for their exact or a broader query. We had suspected the broader queries, and were wrong.
The other endpoints have over three times the share of escalations that are close to a suggestion.

The regression is the [floor on the severity of an escalation's wait](unsent-evidence.md#when-to-wait), which was tuned on single queries for the response.
Without it, 174 of the 316 escalations would not wait. But all sites make 42 of those a suggestion.

## Options

| option | result in the replay, or by calculation from it |
|---|---|
| No floor under another endpoint | About 1.3% still wait. Each of 40 changed results is saved as an escalation, needlessly if its site returns in time |
| No wait for a likely change under another endpoint | Under 1% wait. The same for 89 results, against 7 needless escalations now |
| A deadline of 1 s under another endpoint | The p99 stays above 1.1 s. The same for the sites that return in the second second |
| A sharper test | The weakest waits still change 21 of 127 results. A test that knew the packets would wait for 0.5% of the consultations' changes and 0.3% without figures, which leaves nothing for long chains |
| Return without the waiting endpoint | The consultation is then incomplete, which is no better |
| Wait only for a site that will return | Under the benchmark's pauses, 40 to 50% return within 1.8 s whether they have been silent for 0.5, 2 or 5 s |

A right answer comes before the p99, so **the rule stays, and the target of 1 s is missed.** None of these was built.

## Failures

Two causes were removed: [parts held their credit](bugs/bug-waiting-parts-hold-credit.md) while they waited for the exact query, and a site that resumed just as the wait ended gave 503.
A part that starts after 0.9 s and needs a silent site still fails, because its gather is too short to call that site late.

Six cold runs of 4,000 consultations at the peak then had none failed or incomplete, with seeds 4313, 4323 and 4333 twice each, on 32 cores. Those seeds had failed 3, 1 and 9, and 4, 0 and 5. The p99 stayed at 2,043 to 2,050 ms.
The earlier build did not run beside them, and the two fixes were not measured apart. The answers were not checked.
