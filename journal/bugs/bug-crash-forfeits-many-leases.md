# One crash cost a requester most of a day's profiles

A model tester asked 10 profiles at 10 coordinators and killed them. The 51st profile was refused, with a stated wait of one minute that never ended.

**Cause.** Every coordinator that saw one query leased 16 profiles. The wait was shortened for holders that might return, and the message repeated it.

**Fix.** One coordinator holds a full lease, or two after sign-ins. Any other leases 2, and then as many as it was asked for in 10 minutes. The first attempt still lost 48 profiles, because the first holder was also the standby,
and its admissions for others raised its lease to 32. The message now has the number of reserved profiles and the wait if they never return, and a list offers a retry after a short wait.

**Limit.** Leases are still forfeited: after a crash of all coordinators, up to 32 for each of two sign-ins, and the others' recent use.

**Test.** `TestCrashBehindALoadBalancerForfeitsFewProfilesAndSaysSo` and `TestShortWaitAtTheLimitHasARetry`.

**Cost.** A burst at a third coordinator waits for the store sooner. The effect on the peak's latency was not measured.
