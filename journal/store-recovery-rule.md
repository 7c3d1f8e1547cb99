# Recovering the store without a dead node

**Problem.** With one of five nodes dead, two clean restarts stopped the network until that node returned. A restarted node trusts no disk, so it
needed three voting peers or all four. The two nodes that had not restarted stopped voting too, because they had lost a majority of their connections.

## What cannot be known

A restart and a restore of an old copy look the same to a node. Peers compare high-water marks, but those lag by 0.5 s, and a peer that was down has none.
So every rule that ends without a silent node assumes a limit on unnoticed rollbacks.

| rule | loses an answer after | outcome |
|---|---|---|
| Wait for every node | three lost disks | the earlier rule; kept for every state below four intact disks |
| A majority of intact disks, as plain Paxos has it | one rollback, while two nodes are merely down | rejected; the model finds the loss in 5 steps, the simulation at seed 57 |
| Four disks, of which one may be empty | one rollback, one wipe, and one node down | rejected; 6 steps |
| **Four intact disks** | two unnoticed rollbacks and one node down, for a write that the other two nodes never got | chosen |
| A cleanly stopping node seals its disk with the peers that its next run must ask | no rollback, unless a peer also resumed from a memory snapshot | added for a clean restart beside two dead nodes, or one of three. It needs no message: the peers' vectors show any later run |

Three heuristics became one ordered function, `collection.FindBasis`: voters, all disks, nodes with their memory, and a spare disk. A timeout raises the allowed basis.
The majority of interrupted nodes used to end after one pass, and now needs the second pass like the others.

## Narrowing the assumption

- **Clients refute it beforehand.** Each sends its latest confirmed write on every new connection, and keeps it in its watermark file. A node that lacks one keeps waiting.
  The existing rollback check would have found the loss only afterwards, and suspended the API. The message is the existing one for chosen ballots.
- **The returning node refutes it afterwards.** If its high-water marks show two rollbacks, the API is suspended and its answers are merged.
  A new generation would have detected the same, but would quarantine the only disk with those answers.
  The first version kept the presumed marks only at the nodes that had used the rule. A scripted test failed, because the returning node first read a node that had recovered from those. The marks now travel with the logs.

## A 404 that did not hold

The first argument covered only confirmed writes. But "not saved" is answered without a fence if a quorum has neither a promise nor a record, and promises are in memory.
With four restarts, an abandoned accept on the dead node could complete after a 404. `--recover-without` had the same defect.
A node that may have lost a promise now reports a mark for every key, until it has copied all logs. Meanwhile each 404 stores a fence.
Discarding the returning node's old votes would have cost nothing, but would make a wrong presumption final.

## Checks

| check | size | mutants that it catches |
|---|---|---|
| explicit-state model, which calls the production rule | four configurations of 20,340 to 108,589 states, 6 s of CPU with the mutants | 7 of 7, in 5 to 18 steps |
| a model of seals, with four incarnations | 825,774 states | 3 of 3 |
| every combination of six faults on real acceptors | one pass | |
| simulation with absent nodes | 20,000 schedules, a quarter with partial refills; then 12,000, two fifths of them with seals | 2 of 2, at seeds 57 and 5 |
| the earlier simulations | 235,000 schedules | all of their earlier ones |

The first model let all five nodes fail, and did not end in 100 s. A node outside the write's quorum is most dangerous when it votes, so those two now always do.
The first simulation caught neither mutant reliably: in only 3 of 600 schedules did the four nodes recover before the faults ended. It now starts the absence at a vote, and runs longer.

## Stopping

A node that the majority needs waits after SIGTERM until a peer can replace it, with ties broken by index. Three simultaneous restarts beside a dead node then never cost the fourth node its session.
The node cannot know whether a peer will return, so it waits 3 s for one. An operator who stops a whole store one node after the other pays that once.

The first version counted every voting peer, and the fourth node lost its session in 10 of 215 runs of that test, with 8 test processes on 2 busy cores. The code had three races:

- A restarted node votes once its own connections work, which can be before its peers have dialed it. If the next node left then, a peer's resume guard found no quorum among its connections, and started a recovery. A voter now counts only if it is connected to a quorum of the remaining voters.
- A peer whose reply took over 500 ms counted as absent, so the node saw no quorum to keep. It now counts as running.
- A poll could miss both a node that returned and the node that left in its place. A peer that sent a notice during the poll now counts as running.

With the three changes, which were not measured separately, 0 of 359 runs failed.

## Measurement

20 sites, 5 regions, 50 queries/s, one node dead; one run each. The script starts the stopped nodes only after all have exited, so the wait at SIGTERM does not help.

| restarted nodes | before | after |
|---|---|---|
| 2 | no answer until the dead node returns | requests fail for 7.2 s |
| 4 | the same | 7.1 s |

6 s of that is the timeout. It is longer than a client's 2.5 s for unacknowledged data and its redial, so that clients can object first.
