# Calls failed after the store had returned from a power loss

**Found by** the independent fault check: 1 and 60 calls that began after the store was ready ([figures](../independent-fault-check.md)).

**Reproduction.** One machine with 3 cores and a network namespace for each node: 5 store nodes, 6 coordinators, 6 sites, 80 ms between regions, 300 calls a second through the Go client.
Three or five store nodes lost their packets, were killed and had their sockets destroyed, for 4 to 30 s. In 7 such outages, 168 calls that began within 0.9 s after the store was ready failed.

**Cause.** The calls that waited through the outage arrive together, and the coordinators refuse the excess for about a second. The outage had emptied the client's retry budget, so a refused call gave up after one attempt, with 2 s left.

**Fix.** A call without a retry left keeps waiting for one if another call has succeeded since its start. The budget still limits the attempts. In the same 7 outages no call that began after the store was ready failed, and the slowest took 2.6 s.
This was one run before and one after. It was not repeated at 1,000 calls a second.

**Cost.** In a lasting overload, a call that fails does so up to 1.4 s later.

**Test.** `TestCallWaitsForTheRetryBudgetOnceTheNetworkAnswersAgain`.

## Related reports that break no promise

- Recoveries of 13 and 17 s did not recur: in all 14 outages the store was ready 1.0 to 2.4 s after its start.
- After an outage of a majority, one dead node blocks the cold start. A restarted node cannot know that its disk is current. With the dead node, one or two rolled-back disks can be the whole majority of a saved answer,
  so serving without it would lose answers in a tolerated fault. Only the operator can rule that out, with `--recover-without`.
- A node that refills counts as lost, so two further failures are three of five.
