# A distant witness reports too late for the first queries of a path failure

**Found by** the tester of network paths, a model.

**Symptom.** Five regions had round trips of 150 or 300 ms, and only the path between one and its backup region dropped packets. Queries that started at their
coordinators in about the first half second were saved as `insufficient_evidence`, with healthy sites `late`. Both runs showed it, and in one, on an overloaded machine, Go client
calls got such answers too. A cut to another region gave none, and neither did two cuts of 14 s with round trips of at most 40 ms.

**Cause.** `isPathBroken` in `internal/coordinator/entry/witness.go` counted a witness only if its first report arrived in the query's first second. That
takes 250 ms of silence, a poll of up to 250 ms, a call that only starts the probe, the probe's round trip, another poll and the response to a second call.

A response to an earlier query that was still in transit also reset the relay's timer of silence, which delayed the first call by up to 350 ms more.

**Fix.** A report is dated back by two round trips of its own call, and a query restarts the timer of a relay that has not accepted its request. Allowing for the
lowest round trip of the heartbeats failed, because that minimum does not follow a route that becomes longer. With round trips of 300 ms, eight cuts then gave
no escalation in 2,118 calls and requests. Those queries get 503 instead.

**Tests.** `TestPathFailureSavesNoEscalationAtAnyDistance` in `internal/coordinator`, and `TestResponseToAnEarlierQueryDoesNotHideASilentRelay` in its `entry`.
