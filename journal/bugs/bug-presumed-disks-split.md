# Disks that were presumed together ended in two generations (partly open)

**Found by** `TestSimulationWithForks`. `TestSimulationWithRestartsDuringTheMerge` needed the operator in 5 of its first 6,000 schedules, and in about 70 of 60,000.

**How it showed.** The store ran on rolled-back disks without one node. When that returned, one of the others adopted its generation and the rest did not, and no side could recover.

**Cause.** A generation includes a disk if it has one of the disk's sessions. A session that had begun before the snapshot took part in a cold start of the lost history, so that one old disk was included.
The disks that it had since been merged with were not.

**Fix.** A recovery that presumes disks shares their ended sessions, which every page then carries (`History.EndedSessionIDs`, at most 128). The included disk already holds the others' records, so no new record can pass.
Running sessions are left out: one of them can still take part in a cold start that abandons this history.

**What stays.** Three of those 60,000 schedules still need the operator. In those that I traced, the returning disk is foreign to a disk that has served, and restarts leave no voting majority.
The nodes then cannot tell a current majority from old copies of an abandoned history, and the choice decides whose tokens and budgets stay.

**Failed attempt.** A voting node that reports a foreign member also recorded an abandonment, so that the member yields without a voting majority. That ended 4 of 9 such schedules.
It was not adopted: the wait remains, and one node's view would make disks give up their registers.

**Test.** `TestPresumedDisksJoinAGenerationTogether`; `TestKnownIssueTwoGenerationsWaitForTheOperator`.
