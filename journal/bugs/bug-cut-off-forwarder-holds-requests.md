# A cut-off coordinator held forwarded requests until their timeout

**Found by** a model tester.

**Symptom.** In a network with an entry tier, a coordinator that only its clients reached held the requests of 1.6 s for 2.95 s. The API promises 1 s, and a load balancer's retry came too late.

**Cause.** A 503 promises that the submission can no longer be saved, and an entry that received it can save it until the timeout. The coordinator therefore waited.

| option | result |
|---|---|
| An early 503 | A later 404 would not be final. |
| Refuse new requests sooner | Those in flight are still held. |
| A lease that the coordinator renews at the entry | Not built. It must cover a lost packet, so the 503 takes over 1 s, and a stalled coordinator would fail its queries. |
| A new status, 504 | Not built. The shipped load balancer settings, and clients that follow the manual, do not retry it. |
| **Close the connection** | The outcome is unknown, exactly as after a crash, which every client and both load balancers retry. |

**Fix.** Once no entry has sent a message for 0.25 s of a request, the coordinator calls the store nodes. If a majority does not respond within 0.5 s either, it ends the request: with 503 if no entry has it or it is a read, and otherwise by closing the connection.
A coordinator that reaches the store keeps waiting for new entries. On real processes the slowest request took 0.81 s.

**Test.** `TestCutOffForwarderEndsItsRequestsWithinOneSecond` in the simulation, and `TestAbandonedSubmissionGetsNoResponse` in `internal/coordinator/api`.
