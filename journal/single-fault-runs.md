# The Go client under single faults

**Problem.** Calls had failed with one faulty machine, mostly as a partition healed. A few had missed 3 s when several sites died at once, and a rebuild had starved a test's queries.

**Single faults.** Each node ran in its own network namespace: 4 regions, 8 coordinators, 12 sites and 3 store nodes, without added delay. Eight Go clients made 48 calls a second.
A site, a coordinator, a store node, a region, and a region with a store node were killed, paused, or cut off from the other nodes or from the clients too, for 1.5, 4 and 12 s.
None of 48,681 calls failed or took over 3 s, 46 attempts got 503, and no escalation named a healthy site.

Other layouts and durations found three bugs: [two regions](bugs/bug-one-of-two-regions-fails-calls.md), [both coordinators of a network](bugs/bug-coordinators-cut-off-together.md) and
[late heartbeats](bugs/bug-late-heartbeats-expire-gathers.md). After their fixes, 56 cuts of a region for 3 to 13 s failed none of 52,315 calls, and 54 attempts got 503.

The first series was then repeated on 1c2034c: none of 48,737 calls failed or took over 3 s, 25 attempts got 503, and no escalation named a healthy site.
An earlier repeat failed hundreds of calls. It shared 5 cores with other fault tests, and its build still made queries wait for the write to Recent. The two causes were not separated.

**Sites that die at once.** With 400 sites at 200 queries/s and 8 killed at the start, none of 18,000 calls missed 3 s ([figures](../docs/performance.md#queries)). The earlier miss, 1 in 11,800, was never traced, so this does not show its cause to be gone.

**A rebuild on a busy core.** Six sites of up to 270,000 courses and two busy loops shared one core, and all sites rebuilt at once for 47 therapies, which took 60 s.
None of 8,000 queries at 200 a second failed, and the slowest took 605 ms. The failure of `TestDefinitionChangesUnderLoad` needed 49 rebuilds on the cores of the coordinators and the store, which no hospital shares.
