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

## Recalled leases and preempted swaps

**Cause.** Recalled leases returned one swap at a time: 8 of them took over 3 s at a round trip of 160 ms. And two lost swaps took up to 2 s before a profile was delegated, again every 3 s.

**Fix.** A coordinator near the limit calls the others. Each holder disables its lease and replies with the profiles that it has not written, and the caller writes all of them in one swap.
That reply stays true whatever becomes of it, since a disabled lease is never used again. A holder that is not reached, or whose lease is still in the register after 1 s, returns it through the store as before.
Alone, this left 56 of 660 queries failed at 160 ms, against 141 without it. So a profile is now also delegated after one lost swap if that shows admissions of the last 3 s, or when a swap takes over 1 s, and each verdict extends the delegation.
With both, three bursts of 200 profiles, 48 at a time to 6 coordinators, each gave 150 answers and 50 refusals, within 1.1 s at 80 ms and 2.6 s at 160 ms. Without them, 2 and 139 of the 600 queries failed.

**Cost.** One call to every coordinator for each recall near the limit. While a burst lasts, each new profile at a contended coordinator takes a round trip to the delegate. Holders of the earlier release still return one at a time.

**Tests.** `TestRecallEndsWellBeforeTheDeadline`, `TestLimitIsExactWhenSurrendersAndSwapsAreLost`, `TestProfileOfASurrenderedLeaseCountsOnceAndCanBeRepeated`, `TestOneSwapIsLostInAWholeBurst` and `TestProfileDoesNotWaitForAPreemptedSwap`.

## A holder that cannot be called

**Found by** the `core` fixer, a model. Each burst below is 200 profiles of one requester, 24 at a time, after a sign-in at each of 6 coordinators. With one of them killed or paused, about 20 queries got 503, just after 3 s.

**Cause.** The delegate refuses once the register has stayed full for 2 s. A coordinator left it after 1.5 s, and then waited 2 s of its own. That wait ended at the deadline itself.

**Fix.** Once its own view of the register has stayed full for 0.5 s, the coordinator polls the delegate again. The wait ends 50 ms before the deadline, and so does a query that spent half its timeout in it.

| holder | round trip | bursts | 503s before | 503s after |
|---|---|---|---|---|
| killed | 80 ms | 3 | 59 | 0; the slowest query took 2.55 s |
| paused | 80 ms | 3 | 60 | 0; 2.57 s |
| killed | 160 ms | 3 | 56 | 4; 2.96 s |
| healthy | 160 ms | 24 | 26 | 2; 2.96 s |
| healthy, 7 clusters on 2 cores | 160 ms | 60 | 55 | 48; 3.05 s |

Polling again at once, without the 0.5 s, gave 51 failures against 7 in 30 healthy bursts, probably because both coordinators then contended for the register.

**Cost.** A query that waits for its count has up to 50 ms less.

**Tests.** `TestDelegatedBurstIsDecidedInTimeAfterAHolderStopped` and `TestRefusalDuringARecallPrecedesTheDeadline`.

**Open.** At 160 ms some queries still get 503, as the table shows. And holders that reach the store but get no call return one swap at a time: `TestKnownIssueRecallOutlastsTheDeadline`, with 7 holders and 320 ms a swap.
Ten runs of each attempt, of which none was kept:

| attempt | seconds |
|---|---|
| none | 5.08 to 5.53 |
| Announce the recall before the first swap | 4.73 to 5.23 |
| Only read while the register is full and leases are recalled | 4.11 to 4.26 |
| Both | 3.86 |
| Both, and holders look for recalls every 50 ms | 3.56 to 3.61 |

The announcement, 7 returns and the admission are 9 swaps in sequence, or 2.88 s, which leaves less than the 134 ms that a query needs. Parallel returns need a register for each holder, which is a new stored format.
Reclaiming a lease without its holder could exceed the limit. Allowing fewer leases would shorten the sequence, but make more queries wait for the store; it was not tried.
