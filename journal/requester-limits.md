# Requester limits

## Problem

A site's budget caps what it releases in total, but one account could spend it all, or list a site's profiles one by one.
The limit must hold over 60 stateless coordinators, survive restarts and wrong clocks, and let a tumor board work.

## Which profiles count

The plan was to count only "narrow" profiles. I counted, on 16 synthetic sites of 131 to 10,755 courses and 20,000
synthetic queries, the profiles that match 3 to 30 patients at some site, which is when a release costs budget.

| option | finding |
|---|---|
| By syntax: exempt profiles with no biomarker, or with one and no stage or line | Unsound. 1,067 of the 1,068 such profiles that any site could answer cost budget somewhere. |
| By result: count a profile if some packet was small | Exempts 1 of 3,258 profiles, and learns the result only after the budget is spent. |
| By catalog, before the scatter | Not built. Catalogs have no stage or line, and by the row above it would exempt almost nothing. |
| **Count every distinct profile** | Chosen. Sound, and the simplest. |

## The numbers

A morning of 120 queries has 90 distinct profiles on average and at most 101 (200 seeds), so the daily limit is 150.
A daily limit alone was too weak: a site of 1,861 courses has 9,562 profiles with 3 or more patients, which is 64 days at
150 a day. The second limit, 1,000 per 30 days, makes that 9 months. It admits 22 mornings of 60 queries (at most 765
distinct) but not of 120 (1,265 on average). No limit that serves honest use protects a site of 131 courses, which has 400
profiles; there the site's own share per requester is the protection.

## Clocks

| option | result |
|---|---|
| A counter per calendar day | Rejected on paper: every wrong date is a new allowance. |
| Timestamps, pruned by age | A fast clock erases what the others count. With a limit of 10 and three clocks, 65 profiles were admitted. |
| Restamp entries that lie in the future | Rejected on paper: the fast clock then sees them as old again, without end. |
| **The last 1,000 admissions in commit order, pruned by count** | Chosen. A profile is admitted if the entry 150 positions back is a day old. At most one allowance per distinct clock: no more than 30 in the same test. |

Its cost is that entries from a fast clock block the account until an operator runs `token reset-limit`. A running
process reads its start time plus the monotonic clock, so only a start with a wrong clock causes that.

My first two tests of this passed with pruning by age too: they filled a limit, which jams the faulty design as well. The
exploit has to stop one short of it. Removing the protection on purpose showed that. Skipping the
limiter admits 300 of 300 profiles, and a register per coordinator admits 1,000 of 1,000; tests fail for both.

## Latency

The count must be durable before the scatter. Each coordinator caches the register's version, so a new profile costs one
compare-and-swap and a repeat costs nothing. Waiting profiles of one requester share a swap: 120 at once take two round
trips in place of 120. On a local cluster, 400 concurrent new profiles through 4 coordinators were admitted up to
exactly 150. A burst of one requester over many coordinators still serializes on the register, one round trip each.

## Leases

That swap still preceded the scatter: an ordinary token's median was 334 ms against 192. A coordinator now leases part of the allowance.

| option | finding |
|---|---|
| Count during the scatter | Rejected: a requester over the limit would reach the sites. |
| Blocks of 8 that return only at expiry | Rejected on paper: each sign-in at another coordinator takes 8 of the 150, and a renewal is needed every 4 profiles. |
| Reclaim a lease after a timeout | Unsound: only its holder knows how much it has used. |
| Each holder polls its registers for a recall | Rejected on paper: 2,000 requesters would cost 5,000 reads a second. |
| **16 at sign-in and 32 in use, recalled through one directory entry per coordinator** | Chosen. One directory round every 400 ms watches all of a holder's leases. |

On a fake clock, 16 profiles at once and then one a second never waited, and 150 took 16 writes instead of 150. Exactly 150 were admitted
after sign-ins at 60 coordinators, and after swaps with an unknown outcome.

One run on a busy machine, with 400 sites and up to 80 ms between regions:

| requester | ms |
|---|---|
| unlimited token, median of 8 | 185 |
| signed in, median of 8 | 165 |
| no lease, median of 8 | 246 |
| 30 profiles with 3 endpoints at once, no sign-in | 604, 448, 409 |

The price: a crash forfeits the lease and the digests of the profiles that it admitted. Such a requester cannot later read packets as an
auditor, since any profile may have been theirs. Forfeiting at each new store connection would also stop a resumed memory snapshot from
spending a lease twice. It was rejected, because every store outage would then cost every requester up to 32 profiles.

## A recall in bounded time

Near the limit, a recall through the store made each of up to seven holders return its lease in its own swap. At a round trip of 160 ms that outlasted a query.
The plan was to replace leases by one owner per requester, whose swap overlaps the gather. The commit "Prototype counting each profile during the gather, without leases"
is its best case, without the hop to the owner. One cold run of 8 s per cell, with 104 sites on 8 cores:

| design | 200/s: p50, p99, CPU ms | 1,500/s |
|---|---|---|
| leases (kept) | 159, 192, 18.7 | 281, 399, 4.5 |
| a swap for each new profile, during the gather | 163, 205, 21.4 | 292, 425, 4.8 |

The median rose less than we had guessed. But the store's CPU rose by a quarter to a third, and a requester over the limit would spend the sites' budgets. So leases stay, and the recall is simpler:
a coordinator only calls the holders, for at most 1 s. The polls of the register, the coordinators' recall entries and the delegate's late verdicts are gone.
On a fake clock, with seven silent holders and swaps of 320 ms, a burst is decided in under 1.5 s instead of over 3 s.

The price: a holder that reaches the store but cannot be called no longer returns its lease. The requester gets 429 early, with a `Retry-After` of a minute, until it responds.
`token reset-limit` cannot call coordinators, and still recalls through the store.

The first version called each holder once. With a third of the replies lost, it refused 16 profiles too early in 2 of 3 runs. Calls are now repeated, and a holder whose lease
is still in the register 500 ms after its surrender returns it itself.

## A delegate without the store

A fault record cut four coordinators off from the store while they still responded to their peers. Healthy coordinators then returned 503 for 17 queries, after waiting for the requester's count.
By reading the code, they polled such a delegate until their timeout. A delegate whose read of the store is 0.5 s old now refuses the call, and the caller decides by itself. That fault was not recorded again.
