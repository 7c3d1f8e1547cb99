# Old state without a restart

**Problem.** Every defence against old state ran at the start of a process. A virtual machine that resumes from a snapshot with its memory does not start.
In the store's simulation such a node broke linearizability at seed 135, even when it heeded its peers' stamps. No hypervisor was used for this entry: the tests
copy a node's memory, or close its connections.

## A store node

| option | outcome |
|---|---|
| A peer lists a later stamp than the node remembers. | Kept, as proof of a rollback. It is not enough: the node votes until its next pull, stamps lag by 0.5 s, and they cover no promise. |
| The same before each vote after a gap, without a new incarnation | Rejected on paper. A lost promise or a vote in flight still counts, so it takes a recovery. |
| A jump or gap in the clocks | Rejected on paper. A guest can resume with both clocks as they were, until a time service steps one, and every SIGSTOP would cost a recovery. |
| Clients send the node's last stamp when they reconnect. | Rejected on paper. The client that missed the lost vote is the dangerous one, and it knows nothing. |
| The hypervisor's generation id | Rejected on paper. Not every hypervisor has one, and it could not be tested here. |
| A lease from the peers | Rejected on paper. The snapshot holds the unexpired lease. |
| Recover at each new connection. | Rejected on paper. Each operator command would send all writes in flight back to their prepare. |
| Each new connection waits until earlier connections to a quorum answer a probe; otherwise the node recovers. | Kept. It needs no clock and adds no code to a request. One earlier connection would not do, since it survives a snapshot of both its ends. |

A full recovery needs three recovered peers. With two nodes down, a long pause of a third would then stop the store until all five run, and a pause cannot be
told from a rollback of which no reachable node knows. So an interrupted node recovers from two peers after 1.5 s, unless a stamp or an incarnation proves a rollback.
[docs/store.md](../docs/store.md#memory-snapshots) lists what that leaves. The simulation allows this step only to nodes that kept their state, and passed 100,000 schedules with snapshots.

A resumed node reuses log indexes that its peers have read. Each recovery therefore starts a new session, at the log's end as of the node's last contact with a quorum.

| cost, three runs each on 5 cores | before | after |
|---|---|---|
| CPU per write at 2,500/s, ms | 0.78, 0.79, 0.84 | 0.78, 0.78, 0.81 |
| p99 of queries around a 14 s pause of one node, ms | 266, 262, 268 | 269, 266, 270 |
| the same with two nodes | 271, 283, 266 | 396, 383, 335; 578 in an earlier run |

No query failed in those pauses. A pause of 3 s closes no connection and causes no recovery. Three running nodes must now also reach each other, and not only their clients, to accept a new connection.

## A site

A resumed site kept its owner id. Its next swap failed, it read its own later reservation, and it adopted that with its old count of spent points. It could spend again all that it had spent since the snapshot.

| option | outcome |
|---|---|
| Take a write under the own id that the process does not remember as proof, and acquire the budget again under a new id. | Kept. Each write has an id, because both histories can write equal values at one version. The new id fences an original that still runs. |
| Read the register before each new stream is attached. | Kept. Otherwise the site spends a part of its old block first. It adds one read to an attach, which needs the store anyway. |
| Rewrite the register at each reconciliation after spending. | Kept. Spending within a block then leaves a trace within 90 s, for at most about 7 swaps a second from 400 sites. |
| Forfeit the block whenever all streams break. | Rejected. It would close the last gap, but 35 network outages would halve a budget that never refills. |
| Forfeit it when the wall clock jumps. | Rejected for the same reason: a nightly backup that pauses the machine looks like that. |
| Write to the store before each paid release. | Rejected. It adds two round trips to a third of the asks of a cold burst. |

What remains is spending that had not reached the store when the machine was reverted: under a quarter of a block and 90 s, or one block while the store was unreachable or the whole remainder was reserved.

## A swap across a restore

A coordinator that keeps running across a restore has state that is too new. Its retried swap published version 3 over a register at version 1, which hid the next
writes. If the restored store took the same vector again, its retried accept also overwrote the register with the lost history.

Starting again after a new vector misses that second case, and starting again at each timeout never ends on a slow store. A restored node always has a new connection, so
an operation on a register starts again when a request would use a connection that its previous request did not.

## A coordinator

A site now forfeits its block unless an older stream still works. That left a site that resumes together with its coordinator, and a coordinator's own
leases of requester limits.

| option | outcome |
|---|---|
| Forfeit at each new store connection. | Rejected. Every store outage would cost every requester a lease. |
| Hold each new connection until an earlier one answers, as a store node does. | Rejected on paper. It delays every reconnection, to protect at most 32 profiles for a moment. |
| A site needs two surviving streams. | Rejected on paper. With two coordinators, each restart would forfeit a block. |
| Chain the connections to store nodes and coordinators by their pings. When the chain ends, forfeit the leases and close the sites' streams. | Kept. It adds nothing to a request, and a store outage ends no chain. |

Forfeiting also at each jump against the store's clock was rejected on paper. It finds coordinators that resume together only at the next measurement, after up to 10 s, and every pause of 3 s would cost the leases.
Before its first message from outside the snapshot, a resumed coordinator has the same inputs as the original, so it admits the same number of profiles from memory. An idle lease now [shrinks to 4](bugs/bug-idle-leases-accumulate.md).

A pause or partition of over 10 s now costs the leases, as a crash does. Two gaps remain. The old connections fail only at their first write, so up to
one heartbeat of 2 s passes first, or 10 s if nothing resets them. And coordinators that resume from one snapshot continue each other's chains.
The chain and the forfeit are tested separately, without a hypervisor. The first version passed those tests and missed a real pause of 22 s, because a coordinator
also connects to itself.
