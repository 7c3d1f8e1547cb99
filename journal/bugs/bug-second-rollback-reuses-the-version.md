# A rollback to before an earlier report left the API open

**Found by** a model tester.

**How it showed.** A rollback was reported, and the operator resumed access. A majority, the coordinators and the authority then went back to before that report, and served without the surviving node.
After its return and a restart of the coordinators, the API served with the tokens of the lost history, although ten ids had two answers.

| build | runs without a suspension, if the survivor holds copies of the lost answers |
|---|---|
| before the fix of [the repeated suspension](bug-restart-during-a-merge-suspends-again.md) | 0 of 6, and 3 of 4 if no id is saved again |
| with that fix | 6 of 6 |
| now | 0 of 3, and 0 of 2 if no id is saved again |

**Cause.** The old disks raised `directory/restore` from 0 to 1, and the survivor's tokens were already resumed for 1. The survivor took their presumptions for reported, since they were from before its version.
Only a conflict of two answers raised it further, and that fix had stopped this for copies.

**Fix.** A recovering node checks each presumption that is new to it, also one from before its version. If its own marks refute it, and its report does not list those marks, it raises its version.
The presumed nodes cannot decide this: a higher version at the survivor can also be its report of the merge in progress.

**First attempt.** Without a further condition, seed 7434 of `TestSimulationWithRestartsDuringTheMerge` reported one rollback three times: both histories had presumptions, and marks had grown since the report.
So a report that lists a session of a presumption now covers all disks that were presumed with it (`Presumption.GroupID`). The first 12,000 schedules then pass.

**Wrong guess.** My first script took 401 for an open API. A token that the store lacks gets 401 during a suspension too, so the script now uses a token of each history.

**Test.** `TestRollbackToBeforeAReportIsReportedAgain`.
