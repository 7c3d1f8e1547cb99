# What an idle network spends

## Problem

Without a query, 400 sites, 60 coordinators and 5 store nodes used 0.8 to 1.0 of 32 idle cores, and about 1.8 when confined to five cores of a busy machine. The figures below are from the latter, and from the threads' `schedstat`.

| role | cores | times that a process is scheduled, per second | anonymous MB per process |
|---|---|---|---|
| 60 coordinators | 1.30 | 300 | 94 |
| 392 sites of up to 6,000 patients | 0.28 | 9 | 12 |
| 5 store nodes | 0.21 | 420 | 121 |

In `perf`, the coordinators spent 34% in Go's scheduler and 13% in its monitor thread, so nearly half is the wake-ups themselves. Writes took 19%, and the entry's checks of every site 9%.

| wake-up of one coordinator | per second, calculated | needed by |
|---|---|---|
| heartbeats that arrive on 120 connections of the mesh and 20 of sites | 70, and the injected delay's timers | the 3 s after which a relay is silent |
| the stall detector | 40 | `explain` and `status` only |
| the polls of the entry, the mesh and the relay | 12 | the failure detector |
| the polls of the heap and the definitions | 8 | nothing at a fixed time |
| the store's clock | 5 | the detection of a memory snapshot |

## Changes

| change | coordinators' cores | scheduled per second |
|---|---|---|
| before, two samples of one run | 1.31, 1.30 | 295, 302 |
| the stall detector slows to 250 ms without a query or a stall; it and the two other polls share the heartbeats' wake-up | 1.10, 1.10 | 214, 217 |

The two parts were not measured apart. A stall that begins in an idle coordinator can now appear up to 250 ms shorter. Any observed stall restores the short interval, so a throttled host still shows in `status`.

## What stands in the way

**An idle network is not yet cheap.** Most of the rest is the full mesh: 3,600 connections with heartbeats, and 60 failure detectors that each follow every site.
With [five entries](small-entry-tier.md) the whole network idled on 0.3 to 0.4 cores instead of 0.8 to 1.0, and a coordinator's mean peak memory fell from 365 to about 205 MB. But that tier lowers the capacity, so it is not the default.

Slower heartbeats would delay the detection of a silent relay, and the earlier release expects today's. The detector's polls keep their own timers, because it counts them to tell a pause from a silence, and an aligned one could follow the last at once.
The idle memory is unchanged. Each entry grows its heap (`internal/platform/hugepages`) on purpose, for the first burst.
