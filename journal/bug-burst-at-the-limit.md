# A burst that crossed a requester's limit got some 503s

**Found by** the second `deadline` tester, a model. With 12 coordinators and 80 ms between regions, one requester crossed its limit with 40 concurrent requests. Of 220 requests, 3 to 13 got 503
in place of 200 or 429. The limit was never exceeded.

**Cause.** A delegate could not refuse a profile, so each coordinator polled it for 1 s and then contended for the register itself.

**Fix.** The delegate keeps one waiter for each polled profile, and returns its refusal. As for a local request, only an exchange that started after the first poll can refuse.
A coordinator polls a responding delegate for 1.5 s, which allows for a recall of the leases, and still leaves a silent one after 1 s.

**Cost.** A delegate that responds but cannot reach the store is left 0.5 s later.

**Test.** `TestDelegateRefusesABurstAtTheLimit`.

## Sustained bursts

**Found by** the `store` tester, a model. One requester sent up to 200 profiles, 24 or 48 at a time, to 6 coordinators with 80 ms between regions. Up to 29 got 503 after 3 s, most of them within the limit.

**Cause**, from the code and not traced. Each new profile lost two swaps before it was delegated, and a renewal retried until it won. So the delegate's swaps met the same contention.

**Partial fix.** After two lost swaps a coordinator drops its renewal, and passes new profiles straight to the delegate for 3 s. On a busy machine, six runs of 660 queries had 0, 0, 0, 4, 6 and 15 failures. One run without the change had 14, and the tester saw 24 to 29 in the largest burst alone.

**Cost.** In those 3 s a new profile waits up to 1 s for a silent delegate, and a refusal up to 1.5 s for a delegate of the earlier release. Neither was measured.

**Tests.** `TestContendedCoordinatorDelegatesWithoutFurtherSwaps`, `TestContendedCoordinatorAdmitsWithoutItsDelegate`.

**Still open.** Recalled leases return one swap at a time, because a return cannot be delegated, and that can take over 3 s: `TestKnownIssueRecallOutlastsTheDeadline`. It is the likely cause of the remaining failures.
Passing the returns to the delegate, which would write them in one swap, needs a new message and has not been tried.
