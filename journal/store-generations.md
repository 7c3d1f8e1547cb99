# Backups of another history

**Problem.** After a restore of the whole store, one node was restored from a later backup of the abandoned history. Its ballots won: 48 of 200 reads returned
another answer, a revoked token came back, and a budget fell from 900 to 100. Another store's backup did the same.

| option | outcome |
|---|---|
| One id from `init` | `init` runs on each node alone, so there is no moment to agree on one. It also misses a fork. |
| An id that the restore entry renews | It misses a rollback of all disks to one instant, and refuses harmless backups from before the fork. |
| A generation for each cold start, named by the merged sessions, with their high-water marks | Kept. Concurrent finishers need no agreement, because their session lists overlap. |

The simulation shaped the rule for a disk from the previous generation:

1. Comparing only its marks refused intact nodes: a late page (seed 1651) or a concurrent recovery (seed 157 with snapshots) had raised a mark.
2. Accepting the disks that list a merged session failed once the session list was cut off (seed 630).
3. Both rules together still failed at seed 94092, after several restarts in a row. A disk now lists only the sessions that a peer's recovery has read.
4. A participant that had not yet heard of the generation adopted an abandoned backup (seed 5286). Spreading restore ids with the copies kept that safe, but stopped the store.
   Instead, a node now copies from a restored peer only after it has heard from all the others.

Without the check, the simulation finds a violation at seed 4.

A cold start with `--recover-without` begins no generation unless it reports a loss; otherwise the absent disks would be refused for their unconfirmed votes.
A disk in format 1 gets a generation of all sessions that it knows. That separates stores, but not forks from before the upgrade.

Generations reuse the sessions and marks, but replace none of the six rollback detectors: those find lost writes, and this finds additional ones.
A cold start took 0.86 to 0.91 s in the median of three alternating runs of `BenchmarkColdStart`, against 0.86 to 0.89 s before.
