# A distant witness reports too late for the first queries of a path failure

**Found by** the tester of network paths, a model. **Open.**

**Symptom.** Five regions had round trips of 150 or 300 ms, and only the path between one and its backup region dropped packets. Queries that started at their
coordinators in about the first half second were saved as `insufficient_evidence`, with healthy sites `late`. Both runs showed it, and in one, on an overloaded machine, Go client
calls got such answers too. A cut to another region gave none, and neither did two cuts of 14 s with round trips of at most 40 ms.

**Cause,** from the code. `isPathBroken` in `internal/coordinator/entry/witness.go` counts a witness only if its first report arrives in the query's first second. That
takes 250 ms of silence, a poll of up to 250 ms, a call that only starts the probe, the probe's round trip, another poll and the response to a second call.

**Tried.** No fix. The witness could respond when its probe returns, or the limit could include the round trips. The limit exists because a witness may be the first to
reconnect after a real outage ([the earlier fix](bug-broken-path-to-a-region.md)).

**Test.** `TestKnownIssueDistantWitness` in `internal/coordinator`, with `TestNearWitnessPreventsEscalationAtPathFailure` as its control.
