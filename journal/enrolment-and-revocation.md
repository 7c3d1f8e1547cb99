# Enrolment, renewal and revocation

## Problem

A hospital must join with a single-use token and a key that never leaves it. Certificates must renew without a restart, and a
revoked site or coordinator must lose its open connections everywhere. Sites only dial out, possibly through a proxy, and
coordinators have no durable state.

## Options

Only the chosen options were built; the others were rejected on paper.

| question | option | verdict |
|---|---|---|
| who signs | every coordinator | no: 60 to 200 hosts with the root key, and a revoked coordinator could issue itself a new identity |
| | the operator, offline, exchanging files | no: renewal would be manual at every hospital |
| | one service off the query path | chosen; it costs hospitals one more outbound address |
| how a revocation travels | a register in the store's directory | no: sites reach the store only through a coordinator, which may be the revoked node, and store nodes would need a client of themselves |
| | a signed list that each node polls from the service | chosen; at 5 s and 2,000 sites that is about 440 requests/s on open connections (computed, not measured) |
| what the list names | each certificate's serial number | built first, then replaced |
| | the enrolment: the first serial number, which renewals carry in their subject | chosen |

Listing every serial number had two faults. The registry grew with each renewal, and expired entries could not be dropped,
because a connection outlives the certificate that opened it. Worse, an authority restored from a backup did not know the
certificates issued since, so a revocation silently missed the one in use. With the enrolment id one entry covers the chain.
The list's number is at least the clock in milliseconds, so it also keeps growing after a restore.

The token carries the whole root certificate instead of a fingerprint. It is longer, but the first connection then uses
ordinary certificate verification, and PEM framing survives being pasted into a message.

## Measured

Nine hosts in network namespaces on one machine, running the commands of `docs/operations.md` as written, with the commands in
its comments instead of systemd:

| step | two runs: Raft store, then leaderless store |
|---|---|
| a third site enrols, imports and is enabled during 50 queries/s | no miss in 600 queries, both times; the next answer included it |
| `network revoke` of a site, until `status` shows it offline | 1.5 s, 2.1 s |
| `network revoke` of a store node, until it is unreachable | 4.3 s, 3.3 s |
| `network invite` and `enrol` for the running, revoked site, until it is back | 3.5 s, 3.6 s, without a restart |

In the first run `load` was given all three case files, which tells its checker that three sites are enrolled throughout, and it
reported 172 answers without the joining site. The second run gave it no case files: all 600 answers were re-read and
recomputed from their packets, but not compared with the cases. The first run also showed that a removed site needs a restart after
it is readmitted, and that `store backup` did not work with the Raft store.

## Bugs that tests and review found

- A revoked site saw only `EOF` from `site test-connection`: the coordinator closed the connection before it sent a cause.
  The transport now sends the cause for a refused identity too.
- `network add-*` loaded the network file with its paths resolved and wrote it back. A relative `client_secret_file` would have
  reached coordinators as a path on the authority's host. Edits now decode without resolving.
- The same function indexed three definition file names by the list of all paths, which had grown by one per OpenID Connect
  provider, and would have panicked. The two lists are now separate.
- Operator commands never received the revocation list, so they would have trusted a revoked store node.
- The first page said that a suggestion needs two sites. Following it gave `too_few_sites`; it needs three.
- Wrong guess: a failing alert test was blamed on `0x9` being read as hexadecimal. The test lacked `interval`.

## Restoring the authority

Following the documented restore on loopback (3 store nodes, 3 coordinators, 5 sites) showed three faults. A coordinator's token that
had been used after the backup worked a second time. A site revoked after the backup was listed as enrolled, so new nodes would have
accepted it. A site added after the backup was not listed, and so could not have renewed.

| option | verdict |
|---|---|
| the operator repeats every command since the backup | the first design; nothing records those commands, and an `enrol` is not the operator's |
| keep the registry in the store | no: store nodes need the authority to enrol |
| nodes return what the root has signed: their certificate and their revocation lists | chosen; it trusts no node, and needs no new stored field |

A node returns its lists when the authority's number is below its own, or when the newest list omits an entry of an earlier one. The
number alone fails as soon as the restored authority revokes anything. Every enrolment adds an entry, so any one node's list voids all used
tokens. They still work between the start and the first node's poll. The shared files are unsigned, so the operator copies them from a node.

Wrong guess: that the root's signature suffices to record a certificate. It overwrote the member's role, and `replace-root` then invited
that role, so a stolen key could turn a site into an operator under the new root. The identity must now agree with the network file.
That file lists no sites, so a stolen key can still add one or readmit a revoked node; the authority logs each recovery.

## Replacing the root key

The first answer was a new `network init`. That needs every name, region, address and provider typed again exactly, since the store and
the budgets go by name, and it forgets who was revoked. An overlap of two roots would avoid the outage, but cannot follow a theft or a
loss: the old key would vouch for the new one. `network replace-root` keeps the registry and invites every node again. The expiry metric covered only a node's
own certificate, so the root would have expired without an alert; it now takes the earlier of the two.

## Known limits

Replacing the root key stops the network. API clients do not check revocation. A node that cannot reach the authority learns no
revocation, though its peers that can still disconnect the revoked node.
