# A site with a round trip of 1 s could not reserve budget

**Found by** the tester of the core under load, a model.

**Symptom.** At a round trip of 1.05 s a site spent its block, and every query that needed a first release there got 503. The second release answered them.

**Cause.** The ping that chooses a responsive stream shared the 2 s timeout of the store call, so two round trips had to fit.

**Fix.** The call gets its own timeout after the ping. A failing call can now take twice as long.

**Test.** `TestStoreCallHasItsTimeoutAfterThePing` in `internal/site`.
