# The Go client hedged too late, too seldom or needlessly

**Found by** the `clients` tester of the retry rules, a model.

**Symptom.** Beside 50 interpretations a second, 15 of 90 queries failed at a coordinator without the store. Three silent coordinators kept every call from five
healthy ones. On a slow link, three hedged downloads all missed the deadline that one would have met.

**Cause.** Any final response counted as proof that the coordinator was only slow. An attempt in flight was never canceled, and a timeout marked no coordinator.
The hedge ignored a response that was arriving.

**Fix.** Only a success of the same kind of request postpones a hedge. At three attempts, a query cancels the oldest that has had no response for 600 ms, and a
call that times out marks its silent coordinators. A response is not hedged until it has stalled for 1.2 s.

**Test.** The last three tests of `client/hedge_test.go`.
