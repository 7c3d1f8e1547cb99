# Quota decisions went to a silent coordinator

**Found by** the `record` tester, a model.

**Symptom.** While one region was paused, 19 of 216 consultations at healthy coordinators got 503, "timeout_ms left only N ms to wait for late sites".
Each requester sent three at once to different coordinators. With its retry, a call took up to 4.96 s.

**Cause.** Coordinators that contend for a requester's register pass their profiles to one delegate. They chose it among all open connections,
including silent ones. The call took its 1 s timeout, which left a consultation less than the 1.5 s that late sites must have.

**Fix.** The next coordinator in the rendezvous order replaces one whose heartbeats show silence. Those take over 3 s, so it also replaces one from which
no message has followed a delegation for a round trip plus 300 ms. Later calls skip that coordinator until its next message.
Each coordinator thus still waits that long once for each silent peer. A wrong suspicion only adds contention, because every admission goes through the register.

Failed consultations in one run of each build with 18 sites and 6 regions:

| the load starts after the pause by | before | after |
|---|---|---|
| 3.5 s | 3 of 72 | 0 of 72 |
| 0.1 s | 4 of 72 | 0 of 72 |

**Elsewhere.** Lease recalls, gene searches and probes call all their peers concurrently, so they choose none.

**Test.** `TestSilentCoordinatorIsNoDelegate` in `internal/coordinator`.
