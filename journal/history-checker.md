# Checking every answer, and what the fault tests found

## Problem

A latency figure or a fault test says nothing unless the answers were right. At capacity that is 300,000 answers a minute, each
with 25 KB of answer and 130 KB of packets, from a generator that shares its 32 cores with the cluster.

Unless stated, figures are from a 32-core machine with a load average of 50 to 170 from other work, so waits are inflated.

## Decisions

**When to check.** Parsing during the run would compete with the cluster, and keeping the bodies takes 7.5 GB a minute. The
generator keeps a 64-bit hash. Afterwards it reads each id again; equal hashes make the second copy stand for the first, and that
read is itself the test of durability. The generator then used 0.3 to 0.6 ms of CPU per query at 2,000 to 3,000 queries/s.

**Counts under the differencing guard.** Options:

| option | verdict |
|---|---|
| accept any packet up to the exact counts | not built: it passes a site that drops patients, or outcomes of one kind |
| a second, naive guard | not built: it would repeat the whole algorithm, for every profile of every site |
| ask the site's code which patients it omits, and count the rest with a separate matcher | chosen: counts must be equal, and the omitted share is reported (0.05% at 400 sites, 3.8% on TCGA) |

The first version assumed that a replayed packet equals the serving version's counts. It does not: it lacks the courses that its
patients gained later. The expectation is now the packet's own export, restricted to the serving version's patients.

The first matcher scanned the rows of the rarest criterion: 3.4 s for a site of 43,000 patients and the profiles of 300,000
queries. Intersecting bitmaps made it 1.9 s (`BenchmarkComputeTruth`), of which 0.6 s builds the guard.

**Linearizability.** Porcupine's search is exponential in concurrent operations, and one id is sent 100 times at once. A
write-once register changes once, so of the calls with equal results only three extremes matter. A property test compares the
reduced history with the full one (300,000 random histories agreed).

**Budget.** The ledger cannot vouch for itself, and saved answers omit late and unsaved packets. Coordinators therefore list
what they receive. Comparing the cost with the limit alone cannot catch a forgotten block unless the budget runs out, so it is
also compared with the reported `spent`. A send before fsync cannot overspend at all, because every start forfeits the block;
it shows only as a packet that is missing from the site's log. A kill keeps the page cache, so that test holds records in memory
for a 100 ms commit, in the control build too.

**Needless escalations.** An escalation is recomputed with the true packets of the missing sites that were not down. Counting
every escalation with a late site would count correct ones: at 400 sites about a tenth of the traffic escalates rightly.

**Floors and withdrawals.** After an officer's command `load` reported every changed reply as a violation.

| option | verdict |
|---|---|
| skip a site that has a second evidence version | not built: it checks nothing where a privacy promise is at stake |
| flags that state the floor and the withdrawn ids | not built: the guard's omissions depend on the order of the commands, which the user would have to recall |
| read each version's policy from the site's `data_dir`, and count the case file under it | chosen: counts stay exact, and the newest policy comes from the officer's settings, not from the evidence file |

Versions from before the load give no expected replies, so a packet with a withdrawn patient fails. A site whose state cannot be followed is held
to the defaults, with a note.

## A deterministic simulation of the gather

The coordinator's simulation is seeded, but the Go scheduler orders its goroutines. `internal/gather` now has one with an event queue: 3,000
schedules take under 2 s. It found no bug in the product.

Eleven one-line defects were patched into the source with `go test -overlay`: three in the merge, one in the offline state, five in closing and two in
the repeat budget. The first version missed one, a reply that refills four times too much: its sites were either healthy or wholly silent, so none
both exhausted its budget and replied. Sites that ignore 90% of the asks catch it. The first mix also ended in a suggestion in only 8% of the
queries; it is now about 20%, and the test fails unless every way to close is reached with both statuses.

## Bugs that the tests found

| finding | cause | outcome |
|---|---|---|
| With both coordinators of a region paused for 3 s, 22 of 412 queries were saved as needless escalations (40 sites) | A paused peer is silent, not closed. Sites dialed the backup region only after 10 s without heartbeats. | Each site keeps a standby stream to its backup region: 0 of 7,971. |
| Raft store: 3 queries got 503 with one site, one coordinator and the leader paused | They waited 2 s for the site, and a second, unprovoked election fell into their last second. | The leaderless store passed the same schedule and replaced it. Settled p99 with the leader, or any node, paused: 565 ms against 261 ms. |
| A cluster on 2 cores, sent 5,000 queries/s for 8 s, saved 1 to 140 needless escalations per run (4 runs) and needed 4 to over 12 s to recover | In the cases examined, a whole region's sites were `late`: its relays had a backlog while half of the others were prompt, so the entry saw no congestion. Sites also logged timeouts of their budget reservations. | With admission through a window: none in 2 runs, and the median was back to normal 3 s after the load. An entry still saves an escalation at the deadline when a site's relays never responded, if it sees no other congestion. |
| A paused coordinator or region raises the settled p99 to about 770 ms with 16 coordinators | Queries that entered there wait for the client's 600 ms hedge. | Open. The share of such queries falls with the number of coordinators. |

A wrong guess: the overload collapse looked like retry amplification, since the client repeats a refused call about 12 times.
A limit of 50 such retries per second, shared by a client's calls, changed neither the errors (509 and 604 of 1,200 steady
queries, against 178 and 659) nor the recovery, and was dropped.

Two bugs were in the runner. It recorded a killed clone as an outage of a site that did not exist, which gave false violations.
And it began a fault while queries of the previous one were in flight, so that a store outage could excuse their failure; it now
waits for them.

The load generator marked a node as down whenever it could not read its `/proc` entry. One overloaded run listed 190 healthy sites, probably for
lack of file descriptors, and down sites excuse escalations: the check was laxest under overload. Only "no such process" and a stopped or zombie state
count now. It also missed nodes behind a wrapper script, and now follows the manifest's pid. A reused pid can only make a node seem up, which is the strict side.

## Fault schedules of the first release

Results on a 32-core AMD EPYC machine that was also running other work:

| flags | requests | faults | violations |
|---|---|---|---|
| `-faults all -rounds 7 -sites 40 -regions 8 -rate 300 -overload-rate 3000 -settle 500ms -seed 2` | 668,774 | 203 | 0 |
| `-sites 400 -regions 30 -max-cases 200000 -offline-share 0.02 -rate 200`, without `rolling-restart`, `overload` and 4 of the 6 store outages | 40,258 | 23 | 0 |

In the 400-site run no query failed during a fault that does not allow it, and the longest wait was 2.1 s. The settled p99 of
those faults was 261 to 480 ms, and 540 ms for `kill-site`.

## One history for both checkers

Each checker had its own recorder, so `promisecheck` never saw the fault schedules, and its copy of the retry policy drifted from the client.

| option | result |
|---|---|
| keep `promisecheck`'s format, which holds its summaries of the bodies | the shared recorder would do the parsing, so the second checker would no longer be independent |
| **log raw responses, once per id and body** | chosen; files are larger, and `promisecheck` loses its recorder, retry policy and workload |

The benchmark keeps only hashes in memory, because logging bodies would take CPU from the cluster.

When imports began to drop unsent releases, the checker reported 4 false violations after `import-version`: it rebuilt the guard with the whole history.
It now takes a later version's omitted ids from the site's stored version. Counts still come from the case files.
