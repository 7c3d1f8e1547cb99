# Sites could not extend their reservation while their region was silent

**Found by** the `record` tester, a model.

**Symptom.** With both coordinators of a region paused, 72 of 100 rare queries got 503, although the standby streams carried the requests.

**Cause.** A store call went to the region's own streams first, for 2 s each.

**Fix.** A site pings the preferred stream before each store call, and the others too if that takes 50 ms more than two round trips. The call uses the first
that responds. This adds one round trip between the site and its coordinator to each store call. Sending the call at once and abandoning it was rejected,
because a busy coordinator would then turn swaps into errors with unknown outcome.

**Test.** `TestStoreCallsAvoidSilentCoordinators` in `internal/site`.
