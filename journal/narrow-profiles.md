# What the slowest queries and consultations wait for

An instrumented build logged each gather's first reason to wait. It ran 400 sites with the usual cohorts under the common conditions, on 16 cores.

## Regimens, `after` and `ecog`

With 15% of each and seed 8231, 137 of 12,000 queries took over 300 ms, so the p99 was 807 ms. All but about three waited for a paused site: 97 for the evidence coverage, and the others for a likely change.
81 waited until the deadline. Two large sites, which paused several times, were the largest late site of 109.

| profile | queries | over 300 ms |
|---|---|---|
| none of the three | 7,183 | 0.5% |
| `after` | 1,558 | 1.0% |
| regimens | 1,225 | 1.3% |
| regimens and `after` | 254 | 2.8% |
| `ecog` | 1,529 | 3.1% |
| regimens and `ecog` | 251 | 6.0% |

Only a third of the synthetic sites record the ECOG, so each has three times the share of such a profile's patients, and one paused site more often takes the coverage below 90%.
The guesses that the bounds of those profiles are loose, or that second requests are frequent, were wrong. The bounds follow the profile's ECOG, and 18 queries asked twice.

Nothing was changed. Not waiting would save an escalation that the site's return within 2 s would have prevented, in about 40% of those queries.
The p99 is about 200 ms while under 1% of the queries wait and 2 s well above that, which explains why two seeds gave 250 and 637 ms.

## Seed 5417

In its first 30 s, on a warm cluster, 0.7% of the queries waited for a paused site, against 0.5% of the ordinary profiles with seed 8231. That leaves 0.3% for every other delay, such as a cold start.
The run also showed how little it takes: for 1.3 s the two regions on the last cores were slow, probably beside another program, and nearly every query of that time took 300 ms.

## Consultations

At 80 consultations a second, each made 3.7 queries.

| sequence of queries | share | median ms |
|---|---|---|
| the exact query and two other endpoints | 76% | 227 |
| those, one broader query, and its two other endpoints | 19% | 510 |
| others, with up to three broader queries | 5% | 315 to 805 |

The other endpoints started 44 ms late, once the store had shown the exact id to be unused. They are saved only after the exact answer in any case, so they now start with it, and share its rounds.
Three alternating runs of 30 s at 200 a second, on 32 cores, with seed 8231:

| | p50 ms | p99 ms | CPU ms | failed or incomplete, of 6,000 |
|---|---|---|---|---|
| before | 281, 275, 276 | 1,043, 1,026, 1,038 | 71, 68, 69 | 0, 3, 1 |
| after | 263, 256, 262 | 990, 988, 1,030 | 66, 61, 65 | 3, 3, 2 |

Three incomplete ones of 9,100 were traced on 16 cores. One had two successive waits for a paused site. In two, a further query failed at once during a burst, probably for lack of credit.

The price is that a consultation with a conflicting id asks the sites for its other endpoints too. It still saves nothing.

Two further steps were not built. Saving the other endpoints beside the exact answer would gain about 45 ms, but the loser of a race on the id would take the derived ids.
Asking for a broader profile's other endpoints before its own answer would gain 160 ms in a fifth of the consultations, but would spend the sites' budgets on each step that is then not shown.

## A step beside the previous save

Each query of a chain waited for the save of the one before it, which is one round trip to the store, or about 45 ms. The next query now starts when the previous answer is proposed, and is saved only once the store has confirmed those bytes.
If it keeps another answer, or the save fails, the later queries are dropped unsaved, and the consultation is built again from the parts that have ended. The sites may then have paid for one step that is not shown.

`TestNextStepIsAskedDuringTheSave` shows that a chain takes its gathers and one save. By that count the sequence of 510 ms loses 90, and the longest 180.
Three alternating runs sent 150 consultations at 10 a second to 15 sites of up to 5,000 patients, so that many need broader queries. They had the usual round trips and no faults, and the host stole 42 to 59% of the time.

| | p50 ms | p99 ms |
|---|---|---|
| before | 594, 437, 419 | 2,032, 1,440, 1,324 |
| after | 430, 388, 434 | 974, 839, 1,055 |

No consultation was incomplete. With so much steal, only the direction counts. **It was not run at 400 sites.**
It does not shorten a wait for a paused site, and does nothing about the incomplete consultations.

## The waits of method 5

A replay of real replies closed each gather with 2% of the sites offline and 1% late, and then added the late ones. It has no withheld packets, and no timing. Cells are the share of the queries that wait, and in brackets those whose result then changes.

| the answer without the late sites | 400 sites of up to 50,000 patients | 400 of up to 20,000, with regimens, `after` and `ecog` | 2,000 of up to 5,000 |
|---|---|---|---|
| lacks the evidence coverage | 0.21% (0.21) | 0.60% (0.58) | 0.51% (0.48) |
| is an escalation with figures | 0.22% (0.02) | 0.52% (0.09) | 0.39% (0.11) |
| is a suggestion | 0.07% (0.01) | 0.19% (0.11) | 0.04% (0.04) |
| in all, of 7,500 to 9,000 queries | 0.50% | 1.31% | 0.93% |

Nearly every wait for the coverage gives figures to an answer that had none. The only such waits that changed no status were those of an answer that also lacks three packets, at most 0.03%, and they can end a reason that stops a consultation.
Not waiting for an escalation with figures would bring the middle column to 0.79%, and save a needless escalation for good in 0.09% of the queries. A right answer comes first, so the rule is unchanged, and **that traffic still misses its p99.**
