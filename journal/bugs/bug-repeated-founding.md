# `--recover-without` during a store's first start founds two stores

**Found by** `TestSimulationWithForks`, seeds 85891 and 173677, the only stalls in the first 200,000 schedules, and later 200147.

**How it showed.** One node finished the first cold start and went down. The others restarted under the flag, and founded the store again. When the first returned, each side took the other for a foreign store, and waited for the operator.

**Cause.** Two first generations are the same if they share a session, and the restart had replaced every session. Later generations have a predecessor that decides this.

**Failed fix.** A first generation also listed the earlier sessions in which a collection had read one of its disks. Both seeds then passed, but `TestSimulationWithExtraFaults/foreign_backups`
found a history that was not linearizable at seed 12. There the first founding serves, all disks go back to before its end, the store is founded again, and one node gets a backup from the first.
The sessions are related in the same way in both cases. Only the first disk's lack of records differs, and a rule on that would make a new, still empty store adopt such a backup.

**Fix.** The two foundings stay foreign, and the smaller one yields. A node refills once a quorum of initialized peers is foreign, even if they do not vote, provided that
its log is empty, it is in a first generation in which it knows of no voting quorum, and none of those peers runs on a backup. Such a disk holds nothing, and is kept all the same.

**Test.** `TestRepeatedFoundingEndsWithOneStore`, with the three seeds.
