# A burst that crossed a requester's limit got some 503s

**Found by** the second `deadline` tester, a model. With 12 coordinators and 80 ms between regions, one requester crossed its limit with 40 concurrent requests. Of 220 requests, 3 to 13 got 503
in place of 200 or 429. The limit was never exceeded.

**Cause.** A delegate could not refuse a profile, so each coordinator polled it for 1 s and then contended for the register itself.

**Fix.** The delegate keeps one waiter for each polled profile, and returns its refusal. As for a local request, only an exchange that started after the first poll can refuse.
A coordinator polls a responding delegate for 1.5 s, which allows for a recall of the leases, and still leaves a silent one after 1 s.

**Cost.** A delegate that responds but cannot reach the store is left 0.5 s later.

**Test.** `TestDelegateRefusesABurstAtTheLimit`.
