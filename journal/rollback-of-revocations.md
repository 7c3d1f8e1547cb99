# What a restore must not undo

**Problem.** Three limits rolled back with a restored disk, and the manual only warned of two of them. Following the manual and
reading the code against its libraries had found all three (`operator-check.md`, `dependency-audit.md`).

## Node certificates

A revocation named a random enrolment id. An authority from an older copy did not know the id, revoked nothing, and printed "Revoked".

| option | result |
|---|---|
| Refuse when no enrolment is recorded | Honest, but the node stays admitted for up to 90 days. A copy that records an earlier enrolment would still print "Revoked". |
| Learn ids from nodes that poll the authority | A stolen key need not poll. |
| Revoke by name and `NotBefore` | Its resolution is 1 s, and `enrol` revokes and issues within one. |
| **An id is a hash of the name and a sequence number; a list entry covers the lower numbers** | Chosen. The list stays a plain CRL, with at most one entry per name. |

The sequence number is the revocation number, which takes the clock. The cost is one entry for every node that ever enrolled,
and a new list at each enrolment.

## API tokens

| option | result |
|---|---|
| `store restore` deletes the tokens in the copy | Restoring one node beside intact ones is routine, and would sign everybody out. |
| Keep revocations in the authority's directory too | A local cluster has no authority, both can be lost together, and the sites would receive the names of blocked people. |
| Invalidate earlier tokens after a lossy start, and carry on | A blocked user of OpenID Connect would be let in again. |
| **After a lossy start refuse every token, until `token resume` deletes the issued ones** | Chosen. |

Only the store can tell a lossy start from a routine one. `restore` marks the disk, and `init` marks a founding node. A node that
recovers with a restored disk in sight and fewer than a majority of unmarked ones writes a directory entry before it serves. The
operator must still repeat the blocks given since the backup, but nobody is let in before that step. A rollback by disk snapshots
leaves no mark.

## A requester's share of a site's budget

| option | result |
|---|---|
| Count the points missing from the ledger against every requester | One lost disk after 10% of the budget would refuse all of them. |
| Reserve per requester in the store | A store round trip in each requester's first query. |
| **Keep the 32 highest totals in the reservation** | Chosen. It needs no further store call, and adds at most about 450 bytes. |

The reservation is rewritten after a quarter of a block, so a crash with an old disk returns less than one block (2% of what remains)
to a listed requester. An unlisted one has spent at most 1/33 of the site's points, against a default share of 1/10 of the limit.
