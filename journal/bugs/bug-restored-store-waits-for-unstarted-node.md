# A restored store waits for a listed node that never started (open)

**Found by** a model tester, who listed a replacement `store-3` without starting it, emptied two of the three members, and ran `store init` on one of them.
In 9 of 11 runs the store was not ready within 20 s. The preceding release passed 5 of 5.

**Cause.** `listAwaitedNonMembers`: a cold start that no running client confirms waits for each listed node that is not a member.

**Why it stays.** Two histories give the running processes the same disks and messages.

1. `network add-store` lists the node, which never starts. Every process restarts.
2. After `add-store`, snapshots are taken. The node starts, becomes a member and stores answers. The other hosts go back to the snapshots, and the node is down.

In the second, the silent node has the only copy of those answers, and a store that serves gives 404 for them and saves their ids again.

| option | outcome |
|---|---|
| `add-store` flags the node in `network.toml`, and `set-members` clears the flag | Rejected on paper: the file is in the snapshots |
| The authority says that the node has never enrolled | Rejected on paper: it presumes that the authority's disk is current. An authority that has kept running already confirms the disks |
| `network remove` unlists the node while the store is down | Rejected on paper: it needs the operator as `--recover-without` does, and revokes a node whose disk may have to return |

**Test.** `TestKnownIssueColdStartWaitsForANodeThatNeverStarted` is the first history, and `TestRestoreWaitsForALaterMember` the second. `TestInitializeAfterLossOfTheStoreReportsIt` shows that `--recover-without` ends the wait.
