# Changing the store's nodes online

**Problem.** Every process derived the members and their indexes from the sorted network file. `network add-store` on a live network
succeeded, and after the next restarts the store nodes refused their disks and the coordinators their quorum.

## Options

| option | outcome |
|---|---|
| refuse `add-store` after `init` | not built: it leaves no way to grow or to rename |
| reopen each node under the new list | not built: a growth would restart all three at once, which is a cold start |
| joint quorums | not built: every tally would need two majorities |
| five fixed indexes and a version in the vector | not built: it migrates every stored vector |
| the vector's length is the configuration | chosen |

A growth turns `[a b c k]` into `[a b c k 0 1]`. No shorter vector covers that, and its epoch is higher, so the existing fence applies.
A replacement needs no fence of its own. Two holders of one index are the duplicate processes that grants already separate, and the new
holder's incarnation makes every client's vector stale. The register only has to ensure that a name never gets a second index.

The membership carries addresses, so no process depends on when its network file arrives. An empty disk assumes members from that file
and adopts those of the first peer with data. Candidates are a separate version, because members accept no other store node's connection.

## What the simulation found

It runs a growth, a replacement, or both, under the usual faults. Replaced nodes keep running, and the new names sort first, so that
they assume wrong indexes. 12,000 schedules pass. A node that votes with its copy, without a recovery, is caught at seed 248.

- Seeds 806 and 4035 stalled. The members took the candidate's disk for foreign, since a cold start does not wait for a candidate.
  After the switch a second cold start waited for that disk. A candidate that a majority calls foreign now refills itself.
- At seed 438 a replaced node gave up an intact disk, for the same reason. That is harmless, and the check now exempts replaced nodes.
- One run combined changes, and refills in parts, with corrupt files, duplicate processes and memory snapshots: six pairs of 4,000 schedules.
  All histories were linearizable. Two schedules of changes with a duplicate process failed otherwise, and are not fixed.
  By the nodes' final state, the duplicate took part in a cold start, so the generation excluded the original's writes.
  At seed 2567 an intact new node refilled itself. At seed 2861 the growth stalled, because it needs all three earlier nodes and one was foreign.

## Measurement

Four loopback hosts from `cluster plan`, 6 sites, 200 queries/s for 20 s, one run: the growth took 1.8 s and the replacement 1.2 s.
None of 4,000 queries failed, and the slowest took 156 ms.

Not built: shrinking from 5 to 3, and replacing two nodes in one change.
