# Responses for each gather

## Problem

On [separate machines](growth-on-separate-machines.md), a relay and an entry exchanged about 8 TCP segments for each query. One gather and one response need 4, with their acknowledgements.
The simulation showed exactly one response for each gather, because it has no stalled replies and no jitter. So a scratch build logged the responses of every 50th gather.

200 sites in 15 regions on 16 cores of a busy machine, one cold run of 8 s per row. Cells are shares of the gathers, in percent.

| queries/s | 1 response | 2 | 3 or 4 | 5 or more |
|---|---|---|---|---|
| 200 | 81 | 15 | 3 | 1 |
| 3,800 | 79 | 13 | 7 | 2 |
| 11,000 offered | 67 | 12 | 8 | 12 |

A relay whose core was short found all of its sites late. It then sent a response for each site that became late, and another for each reply: up to 18 for 14 sites.
So the busiest relay did the most extra work, and each response also woke its query at the entry.

## Decision

A gather has four stages: most sites lack a status; few do; all have one; none is late. Only a new stage can let the entry close a query in its first round, so it is reported at once.
Other responses are a quarter of a round apart, which is 2.5 ms at the peak, or an eighth of the gather's age, up to 25 ms. A change after a longer silence is reported at once.

The age came from the field layout. With slow disks at a fifth of the sites, a query had 110 to 140 responses instead of 45, and their replies were further apart than a short round.
That run was not repeated for this entry. In `TestLateRepliesShareResponses`, 20 late replies within 20 ms take 2 responses instead of 20.

## Gain by itself

400 sites on 32 cores, cold, 8 s per run, with an earlier version that ignored the age. Cells count the queries that were answered within 3 s; the answers were not checked.

| load | each change at once | shared responses |
|---|---|---|
| 48,000 at 6,000/s | 33,780; 33,190 | 33,922; 35,030 |
| 120,000 at 15,000/s | 32,702 | 31,653 |

**On one machine the gain is within the noise,** because the links' pacing already joins those responses into few writes. The change is kept for networks with short rounds, whose links are not paced.

## Not built

| option | reason |
|---|---|
| one response per round | The reply to a retransmission would wait for up to a round, and nearly every query has one. |
| deferring also the first late reply | One response less for each burst of late replies, but a query that waits for one of two paused sites gets its reply later. |
