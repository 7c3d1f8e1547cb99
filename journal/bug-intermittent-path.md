# A brief or lossy path failure saves escalations despite the witnesses

**Found by** the tester of network paths, a model. **Open.**

**Symptom.** Five regions had round trips of at most 40 ms, and only the path between one and its backup region was faulty. With 40% loss for 20 s, 6 of 525 single
requests were saved as `insufficient_evidence`, with healthy sites `late`. Five cuts of 2 s gave 7 of 819, on an overloaded machine. A second run with loss gave 5 of 1,232. No Go client call got one. The same faults on the path to another
region gave none.

**Cause,** from the code. `isPathBroken` in `internal/coordinator/entry/witness.go` asks whether the region is heard at the moment of closing, not whether it was
during the query. One response of one relay just before the deadline cancels the witnesses' reports, while the sites' replies are still in TCP's retransmission backoff.
The standby, behind the same path, reports a timeout, so the sites are `late` and not shed. Sporadic responses also stop the calls to witnesses.

**Tried.** No fix. A query could remember that the path was broken at any time since its start, as `wasInterrupted` does.

**Test.** `TestKnownIssueIntermittentPath` in `internal/coordinator/entry` shows the canceled reports, but not the saved answer.
