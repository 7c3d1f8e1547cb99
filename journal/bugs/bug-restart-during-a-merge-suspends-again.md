# A restart during the merge of two histories suspended the API again (partly open)

**Found by** `TestSimulationWithForks`. `TestSimulationWithRestartsDuringTheMerge`, which crashes nodes just after the first report, showed it in 4 of its first 60,000 schedules.

**Cause.** A node knew only in memory that a report covered the merge in progress.

| after the restart | fix | seeds |
|---|---|---|
| A value copied after the report meets a conflicting one | A conflict of a copy is covered while a presumption from before the report stands. A conflict of the node's own vote is still reported | 27332, 41619, 53746, 57280 |
| A further presumption has replaced that one | The new one records that it spans a report | 84592 |
| A further presumption is refuted by marks that the report lists | Those marks refute nothing | 95514 |

I first took the first row for the whole cause, since it fixed all four seeds. New seeds then failed at the same rate.

**Rejected on paper.** A durable flag that covers everything until every log has been copied: beside a dead node it would hide a second rollback for good.

**Cost.** While such a presumption stands, a further rollback is reported by the marks, the clients and conflicts of votes, and no longer by a conflict of a copy. The marks at first [missed one kind](bug-second-rollback-reuses-the-version.md).

**What stays.** None of those 60,000 schedules now reports twice, but one of about 25,000 new ones did. In seed 116077 a cold start reports the loss, and a second one finds higher marks than the report has. That is also what a second rollback looks like, and a missed suspension revives revoked tokens.

Seeds 701306 and 701637, two of the 6,250 from 700001 on, report the loss again at a restart after the merge. In both, nodes that have dropped their presumptions take a peer's for new in `checkPeerPresumptions`, and the report does not cover them.
That check is the fix of [a missed suspension](bug-second-rollback-reuses-the-version.md), which was worse, so it stays. No narrower condition was tried.

**Test.** `TestRestartDuringTheMergeReportsTheLossOnce`; `TestKnownIssueColdStartDuringTheMergeReportsTheLossAgain` and `TestKnownIssueRestartAfterTheMergeReportsTheLossAgain`.
