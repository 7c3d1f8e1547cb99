# One clinician's burst over many coordinators got 503

**Found by** the `record` tester, a model.

**Symptom.** Of 40 profiles that one token sent at once to 30 coordinators, 9 to 14 failed after 3 s on a healthy network.

**Cause.** Each coordinator without a lease had to win a swap of the requester's one register, and one swap succeeds per round trip.

**Fix.** After two lost swaps a coordinator passes the profile to the one that a hash of the requester selects, which writes all of them together. If that fails
or takes 1 s, it swaps by itself again, so the limit and its refusals stay where they were. A query without contention takes the same path as before.

**Test.** `TestBurstOverManyCoordinatorsIsAdmittedThroughOne` in `internal/coordinator/quota`.
