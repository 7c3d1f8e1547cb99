# Measurements on separate machines

## Problem

On 16 machines the peak had a p99 of 609 ms, against a target of 200 and a floor of 165. With 1% loss it had 2,147 ms and 13 failures.
Nobody had traced a slow query. [second-release-performance.md](second-release-performance.md) has the layouts and the figures.

## Method

- Latencies are p50/p99 in ms, at 200 queries/s for 30 s with ordinary tokens, unless stated. Each figure is one run.
- An instrumented build logged every query's phases and its last response. Every machine sampled its CPU, steal time and packets each second.
  UDP probes every 10 ms separated the network's delay from the product's.
- Two field layouts ran side by side, so the two releases mostly ran on different machines. Runs marked ✓ were checked; the others count only errors as misses.
- **The hosts are shared.** A machine of 8 cores usually lost 0 to 1 core to steal time, and at times 5. One with a steady 2.7 was replaced.
  Nearly equal builds had a p99 of 218 and 253 ms, so a single run shows no gain below about 30 ms.

## What the slowest queries waited for

| cause | evidence | change | gain |
|---|---|---|---|
| no quota lease | 4 to 7% of queries waited 125 to 140 ms, three store round trips, before any site was asked | sign in at the standby after the home | p99 340 → 253, with other changes; the request phase's p99 135 → 1 |
| a paused site was reported offline | a needless escalation closed as `complete` after 163 ms | it stays late until its stream closes | 1 and 2 needless → 0, same seed |
| the tunnel's queue in a burst | one thread carries a machine's packets, and saturates near 100,000 a second. A coordinator machine averaged 64,000. Probes were delayed too | fewer rounds and packets | 1,334 → 858 packets per query |
| both copies of a reply stalled | in the 3% that closed after 145 ms, a relay 80 ms away had taken 65 ms (median) | a strict first round | p99 of the gather outside bursts 147 → 143 to 149: none shown; p90 of all queries 191 → 182 |
| BBR's window of 4 segments | isolated saves of 80 ms; `ss` showed at least 2% of connections at that window | copy a large accept if only the second connection's window fits it | isolated slow saves 23 and 33 → 17 in 6,000; within the noise |
| catalog loading | a restart of 12 coordinators raised every entry's p50 to 2 s, with 387 failures | a disk cache, and paced reads | a rolling upgrade has no failure |
| five copies of each catalog | a register read returns the data from every node; the store sent 21 GB during a therapy switch | read one node and verify the digest | 24 → 6 MB/s per store node; 249/1,166 and 1 failure → 205/557 and none |
| CUBIC | at 1% loss its window was 4 segments. Catalog uploads timed out and were repeated, and the 5 site machines were not ready after 10 minutes | sockets select BBR; a relay saves one part at a time | beside it, with BBR as the hosts' default, the cluster started. The upload limit was not run with CUBIC |

Wrong guesses: slow start after idle (the hosts use BBR, and CUBIC without loss gave 178/341 against 179/340), and the store's fsync (a save takes 42 to 45 ms at a floor of 40).

## Runs during the work

| build | condition | p50/p90/p99 | KB | notes |
|---|---|---|---|---|
| 07a0864 ✓ | peak | 179/226/340 | 322 | 1 needless escalation, 1 unflagged difference |
| 0120114 | peak | 174/201/253 | 243 | 90 ms of CPU |
| 0120114 | `second_connection` | 184/204/230 | 199 | 77 ms of CPU |
| abe325c | peak | 170/191/218 | 242 | |
| b3e4adb with large copies | peak | 174/197/238 | 232 | then 170/220 ✓ with another seed |
| f87d790 | peak | 170/182/262 | 216 | of 180 queries over 200 ms, 114 were in two overlapping bursts and 31 in the first 0.25 s |
| f87d790 | 0.1% loss | 174/189/233 | 195 | |
| fd1b44f | 1% loss, catalogs still loading | 235/355/516 | 430 | with `second_connection`, 47% failed |
| fd1b44f | 1% loss | 220/309/517 | 312 | fd1b44f and f69df5e had the unlimited token |
| fd1b44f | 1% loss, `second_connection` | 230/319/390 | 262 | |
| f69df5e | 1% loss | 233/335/634 | 311 | |
| f87d790 | 1% loss | 186/220/303 | 203 | over 250 ms: 1.5% with a reply delayed in transit, 0.9% that waited over 500 ms for sites, 0.5% saves |
| 0120114 | 1,000/s | 41% failed | | the tunnels saturated; with `second_connection` 99% failed |
| 4eecf71 | peak, three cold runs | 472/528/749, 472/530/762, 484/548/770 | 165 | |

Faults on fd1b44f, with the unlimited token: a site 246 to 268 ms at p99; a coordinator 278 to 729; a store node 248 to 278; a coordinator machine 404 to 524; slow disks 1,187.

## Final runs in the field layout

**Peak** (a417871 ✓). Five minutes gave 175/284, with 1 needless escalation and 191 KB. Of the slowest 600 queries, 414 waited for late sites.
Three cold runs with different seeds alternated with 4eecf71 on the same machines: 174/215, 177/381 and 184/290, against 486/755, 495/1,799 and 514/2,068.

**Unflagged differences** from the all-sites answer: 1 in those three runs, 1 at 0.1% loss and 2 with scarce profiles, in runs of 6,000 answers.
The check estimates the missing packets of all but 8 to 40 sites, and these four were not examined.

| loss | 894d03e ✓, cold | a417871 and 10d5150, with that loss only after 6 to 10 s | 4eecf71 |
|---|---|---|---|
| 0.1% | 187/329 | 179/294, 190/344 | 491/2,130 |
| 1% | 220/474 | 191/270, 209/435 | 536/2,217 |

Most are worse than f87d790's, whose hosts lost at most 0.65 cores to steal time, against 1 to 2 here. The builds were not compared on the same hosts,
so the gain of the smaller bucket for the second path is not known.

**Faults** (894d03e ✓, and 4eecf71). One run had all twelve, 15 s apart, each for 7 s. A cell has the p99 of the next 5 to 6 s, about 1,000 queries at the other coordinators, for paused, cut off and killed.
*Settled* leaves out the answers that their missing sites could change. No query failed, and the longest took 2.7 s.

| node | settled | all | 4eecf71, all | sent to the failed node (4eecf71) |
|---|---|---|---|---|
| site | 240, 216, 222 | 257, 219, 226 | 1,269, 741, 895 | |
| coordinator | 215, 218, 257 | 2,045, 222, 1,596 | 2,210, 821, 2,214 | 418, 301, 195 (758, 797, 555) |
| store node | 262, 248, 291 | 446, 249, 339 | 2,214, 777, 1,775 | |
| coordinator machine | 366, 353, **1,842** | 367, 353, 1,914 | 1,877, 856, 1,237 | 393, 381, 1,755 (792, 767, 661) |

The machine was killed 8 s after its partition had healed. The heal alone raised p50 to between 324 and 727 ms for 3 s. Neither was traced.

| condition for 20 to 30 s | 894d03e ✓ (settled p99) | 4eecf71 |
|---|---|---|
| none | 183/366 (319) | 507/1,112 |
| a site with 0.04% of the cases is 800 ms late | 180/246 (236) | 498/1,807 |
| a coordinator at 5% CPU, measured at the others | 179/240 (230) | 557/1,837 |
| a coordinator loses 15%, likewise | 179/908 (236) | 512/2,213 |
| 79 sites share a disk of 300 operations/s | 192/1,229 (1,173) | 498/1,264 |

On the slow disk, rare and first-seen queries wait 600 to 1,000 ms for the sites that must sync a first release. Unthrottled, that machine writes 2,600 to 4,300 times a second.

These two runs had **4 needless escalations in 66,000**. One site missed the deadline while the disk was slow. In the other three a site replied `unavailable`, at least twice just as its pause ended.
By the code, a pause of over 1.5 s during a commit fires the disk's timeout. The peak's one had the same form.
The timeout now skips a pause. With sites paused 8% of the time for 40 s, it fired twice before that change and not after it, which is weak evidence.

**Recovery.** After 10 s of 20% loss on top of 1% (f87d790; 225 failures), p50 by second was 612, 342, 210 and 192 ms. After 10 s of 2,000 more queries/s it was normal
after 2 s and 6 s with the plain client (39e8fb0), and after 3 s with the Go client (a417871). Only 53, 11 and 14% of those additional queries were answered.
The first of these runs collapsed again 7 s later, when a coordinator machine lost 5 cores to steal time.

**Changes under load** (✓, no pauses). None had a needless escalation.

| change | queries | p50/p99 | failed |
|---|---|---|---|
| rolling upgrade of all nodes in 153 s (abe325c) | 40,000 | 189/486 | 0 |
| then raising the network's version | 4,000 | 169/211 | 0 |
| 12 to 47 therapies, before and after the catalog read's fix | 36,000; 34,000 | 249/1,166; 205/557 | 1; 0 |
| 3 to 5 store nodes; a replacement then outlasted the load (b3e4adb) | 9,000 | 170/276 | 0 |

## Hospital layout

20848de ran on 438 machines, of which three were clients. The peak and 1,000/s started cold; the release's peak lasted only 30 s.

- **Peak.** Of the slowest 600 of 60,000 queries, 425 waited for late sites. With 0.7% of queries waiting, p99 is about the 99.7th percentile of the rest.
- **Poor links.** 18 of the 20 sites were heard in 91 to 98% of queries. The other two, at 78 and 80%, were paused for 7 and 6 of the 40 s.
- **1,000/s.** The gather's mean rose from 90 to 139 ms, with the coordinators' machines half busy. Late sites held 1.51% of the patients.
- **3,000/s, Go client.** p50 by second was 508, 646, 796 and 1,238 ms, and then most queries got 503. A client machine went from sending about 10,000 packets a second to over 40,000.
  The likely cause is immediate failover and hedges, with new TLS connections. The client has since moved to HTTP/2 and backs off; that was not run in this layout.
- **6,000/s, plain client.** 34,878 of 60,000 were answered, 24,498 refused, and 624 got no response. For 4eecf71: 28,373, 21,575 and 10,052.

## Growth

550f6cd ran with 2,000 sites on 15 machines, with the store among them, default forwarders, and the delays and MTU of [growth.md](growth.md). The runs are in order.

| rate | 550f6cd | 4eecf71 |
|---|---|---|
| 1,000/s for 20 s, cold | 36% failed, all but one in the first 10 s; p50 of 457 to 616 ms in the last 5 s | 55% failed, throughout |
| 500/s for 15 s | 442/1,000 | 631/1,374 |
| 200/s for 15 s | 238/386 | 527/1,497 |
| 1,000/s for 15 s | 5% failed | |

The machines hold 1,000/s at about 6 of 8 cores, but not the step from idle, in which they send about 1.5 times as many packets.
Without case files the check of the third run counted 24 possibly needless escalations, which is an upper bound.

## Distance to the floor

The network allows 165 ms. Outside bursts and the first second, quiet hosts gave a p99 of 190 to 195 ms. Two things remain.
Queries that must wait for a paused site are 0.1 to 0.9% of all. And a burst queues in the tunnels, which only fewer packets per query can shorten.
