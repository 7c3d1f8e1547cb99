# One power loss cost a requester 90 profiles

**Found by** a record under faults with 200 coordinators, about 12 machine outages and one power loss of all. One of 2,000 requesters got 429 at about 60 of 150 profiles, with 90 reserved by failed coordinators.

**Cause.** A lease never shrank. It kept its largest size for 30 minutes, and that size followed the use of the last 10 minutes. Each failover left such a lease behind, and the power loss forfeited them all.
The record's register was not read. The test below loses a similar number with no other fault, and a partition that heals returns its leases (`TestPartitionCostsNoProfile`).

**Fix.** A lease holds twice the profiles of the last 10 s, at least 4 and at most 32, or 16 for 30 s after a sign-in or a list. Its holder gives up the excess in the background: first in memory, then in the register, which so always covers what can be spent.

A requester asks 15 profiles at each of 4 coordinators in turn, and then all crash:

| one profile every | lost before | lost after |
|---|---|---|
| 1 s | 68 | 21 |
| 5 s | not measured | 12 |
| 60 s | 18 | 8 |

| other option | why it was rejected, on paper |
|---|---|
| A restarted coordinator returns its leases from a local log | It needs an fsync for each profile, and an old disk would return profiles that were used |
| Count a forfeited lease by the saved answers | A query can reach the sites and save nothing |
| A fixed lease of 4 | A list would wait for the store at every fourth row |

**Limit.** A crash in a burst still costs up to 32 profiles at that coordinator. Profiles that are admitted without the store are unknown after a crash, so the largest burst that does not wait is also the largest loss.

**Test.** `TestCrashAfterFailoversForfeitsFewProfiles` and `TestIdleLeaseShrinksAndGrowsAtTheNextSignIn`.

**Cost.** One more swap after each sign-in or burst, at most 4 a second at a coordinator, so 400 simultaneous sign-ins there take 100 s to shrink. A slow requester renews at every second profile, in the background.
A burst of over 4 new profiles that follows no sign-in or list waits for the standby or one swap.

`tools/benchmark.sh` with 16 sites, 8 coordinators and 2,000 requesters, at 100 queries/s for 60 s without pauses, in three alternating runs on 3 cores of a shared machine. The mean quota phase was 0.0 ms in each, also in the slowest 1%. The full peak was not run.

| | p99, ms | store CPU per query, ms |
|---|---|---|
| before | 194, 169, 169 | 2.56, 2.49, 2.36 |
| after | 170, 169, 169 | 2.73, 2.57, 2.58 |
