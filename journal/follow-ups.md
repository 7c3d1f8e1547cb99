# Follow-ups without mutable state

## Problem

A query whose holder was offline escalated, and nothing happened when the holder returned. The follow-up must exist exactly once
although any coordinator can fail at any point, must not slow the first answer, and must cost the same with 200 coordinators as with 8.

## Where the request is kept

| option | why or why not |
|---|---|
| A register, written after the save | It adds two round trips, and a crash between the writes loses the request. Not built |
| A register, written during the gather | Whether an answer needs it is not known yet, so every query of the page would pay a second write. Not built |
| A directory entry, which every coordinator mirrors | Each change goes to all coordinators, and nothing is ever deleted. Not built |
| **Index names in the answer's own accept** | No further request or fsync. The store needed only to take several names in place of one |

The first plan had a register that links the two ids. It is unnecessary: the further id is a hash of the first answer, and the store saves one value under a key.
A client may choose any id, so the further answer is marked by a request digest of a length that no request has. If a client's answer holds the id, every coordinator takes the next candidate.
The state is derived on each read, so a restored backup cannot hold half of a transition.

## Who does the work

The ids hash into 64 shards. Each goes to the first ready coordinator in a rendezvous order, which its two successors check every 10 s.
There is no lease, because two workers on one shard only repeat a query. The network reads the index 6.4 times a second at any size, and a test with 200 coordinators asserts that.
A return is seen in the presence that entries have anyway. On 70 coordinators with forwarders, the follow-up was saved 5 s after seven paused regions resumed (one run).

## When to ask, and what to keep

"Wait for every missing site" fails where 2% of the sites are always offline. "Ask at the first return" spends the follow-up on a site that has failed again.
The worker therefore asks when the catalog bounds say that the online sites could meet the coverage, and judges the new answer before it is saved.
That reuses the method's own analysis of missing sites. A discarded attempt spends nothing that the later one would not, because a repeated packet is free.

In a fault record at 400 sites, 5 of 7,987 follow-ups took 72 to 127 s from the return. Four lacked over 130 sites, and four ended with figures and no suggestion.
By reading the code, one attempt had to hear every site of the gap, which 1% of paused sites make unlikely, and only a suggestion had a limit of 20 s.
A site that an attempt has heard now no longer delays the save by being late, and any answer with figures has that limit. Two tests in virtual time fail without those changes.

Listing every further answer in Recent was wrong: a board list with two paused sites filled it with rows that repeated the first answers. Only a changed one is listed.

## The rate

`TestFollowUpsCompleteOnce` with 10,000 follow-ups, 100 sites, 200 live queries/s and a kill every 10 s, on 8 cores ([command](earlier-measurements.md#follow-ups)):

| attempts per shard | live p99 without | live p99 with | live p50 without, with | backlog done after |
|---|---|---|---|---|
| 1/s, first form of the test | 222.5 ms | 209.2 ms | 163.5, 158.0 ms | 225 s |
| 1/s | 192.8 ms | 189.5 ms | 158.3, 158.6 ms | 228 s |
| 10/s (`attemptInterval`) | 180.9 ms | 195.8 ms | 156.8, 161.8 ms | 69 s |

The first form measured its baseline on a cold cluster, which favors the follow-ups. It also started the load before the returning sites were up, and counted 53 needless escalations; the run that waited for the sites had none.

Each row is one run. Ten attempts a second finish three times sooner, and raise the p99 by 8%. One a second was kept: a coordinator sees only its own spare capacity,
and a network of 2,000 sites has less of it. The backlog takes longer than 10,000 / 64 seconds, presumably because the shards are uneven and a killed coordinator's shards wait up to 10 s.
