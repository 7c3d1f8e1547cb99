# One crash cost a requester most of a day's profiles

A model tester asked 10 profiles at 10 coordinators and killed them. The 51st profile was refused, with a stated wait of one minute that never ended.

**Cause.** Every coordinator that saw one query leased 16 profiles. The wait was shortened for holders that might return, and the message repeated it.

**Fix.** One coordinator holds a full lease, or two after sign-ins. Any other leases 2, and then as many as it was asked for in 10 minutes. The first attempt still lost 48 profiles, because the first holder was also the standby,
and its admissions for others raised its lease to 32. The message now has the number of reserved profiles and the wait if they never return, and a list offers a retry after a short wait.

**Limit.** Leases are still forfeited. A [later fix](bug-idle-leases-accumulate.md) shrinks the idle ones.

**Test.** `TestCrashBehindALoadBalancerForfeitsFewProfilesAndSaysSo` and `TestShortWaitAtTheLimitHasARetry`.

**Cost.** A burst at a third coordinator waits for the store sooner. The effect on the peak's latency was not measured.
These are mean latencies in ms of one requester's distinct profiles, in three alternating runs on a busy machine with 4 sites, 8 coordinators and 80 ms between regions. An unlimited token had 152 to 153.

| queries rotate over | before | after |
|---|---|---|
| 2 coordinators, one at a time | 152, 152, 152 | 152, 152, 153 |
| 8 coordinators, one at a time | 190, 190, 191 | 192, 191, 191 |
| 2 coordinators, six at a time | 174, 172, 169 | 196, 198, 161 |
| 8 coordinators, six at a time | 227, 220, 231 | 232, 199, 211 |
| 2 coordinators, one at a time, after sign-ins at two others | 153, 153, 152 | 154, 154, 164 |
| the same, six at a time | 186, 159, 185 | 166, 168, 178 |

With 2 coordinators and six queries at a time, the 90th percentile rose from 158, 167 and 162 to 242, 246 and 176.
