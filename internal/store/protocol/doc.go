// Package protocol defines the messages of the leaderless store and their encoding.
// docs/store-protocol.md has an overview. A request states a range of protocol versions, and nodes skip unknown fields and messages.
//
// # Operations
//
//   - "Not found" needs a majority that holds nothing, or nothing above a fence.
//   - A fencing read also gets a majority's votes for a fence, so that no abandoned write of the key can complete later.
//     It needs none if a majority holds neither a promise nor a record. A node stores a mark for a promise that it discards.
//     A node that may have lost a promise without a mark reports a mark for every key, until it has copied every peer's log.
//   - A client starts no request after its deadline, by the clock. A value's index names travel with it until it is chosen.
//   - A second writer of a key preempts nobody until it has its value. A preempted writer polls twice for the other's
//     value, then uses a higher ballot, and backs off after further conflicts.
//   - A confirmation of the roster takes one round trip, which concurrent queries share, or two while an entry is being written.
//   - At a low rate and on a lossy path, a small accept is repeated over a second connection.
//     At a high rate, requests and fsyncs wait for batches.
//   - Chunks are stored once by hash, as a delta from a similar chunk where that saves three quarters.
//
// # Safety after a lost disk
//
// At most a minority of the disks may be lost, cloned or not yet recovered at any instant.
//
//  1. Each node stores a crash vector, the newest known incarnation of every node. It executes a request only under
//     its own vector, so a majority's replies come from one set of incarnations.
//  2. A starting node copies the logs of enough recovered peers (3 in a store of 5 nodes, 2 in one of 3), claims the next
//     incarnation, and copies them again under the new vector. Peers grant an incarnation to one process only.
//  3. Any majority under an older vector shares a node with those peers, so the second copy includes its votes.
//  4. Ballots are ordered first by the sum of their vector. The recovered node sees only ballots above its earlier
//     promises, so a prepare needs no fsync.
//  5. A copied record guides later proposers, but is no vote, because it may contradict a promise. That includes the records in a peer's files.
//  6. A cold start asks every peer twice. Equal replies show an instant at which a majority of the disks was intact.
//  7. A name keeps its index in the vector, and the vector's length sets the majority. A new member first copies the data
//     without voting. It then recovers as in step 2, which ends the earlier majorities.
//  8. After a timeout, four of five disks suffice if each seems intact in two replies. One of them may be rolled back, since
//     the other three are a majority. Package collection has the rule and its model. A client that has
//     polled the store without a pause must also find its own and the nodes' latest writes on them (ClientReport).
//  9. A node of a bare majority seals its disk when it stops. Its next run counts that disk if the same peers know of no later incarnation.
//
// # Detection of a rollback
//
// Nodes exchange high-water marks, each node's incarnation and log end, which are about 0.5 s old. If fewer than a majority
// of the disks are current, they raise directory/restore. A disk from `store restore` is never current,
// nor is one from `store init` in a network that has had a store. A running coordinator reads its latest write again after each
// new connection, and compares the directory with its mirror. It raises that entry if the write or a version is gone.
// A starting coordinator does the same with what its previous run wrote to disk. The authority does so with a register that it writes every second.
// A cold start raises it before it serves if a client reports a write that the disks lack. Sites return receipts for the coordinators' writes,
// which only a client of the store can create. After a later report, the other coordinators serve the old state for about 2 s more.
//
// Each cold start begins a generation. Nodes exchange nothing with a disk from another store, or with one that holds
// writes that a later generation began without. The node of such a disk refills, and then adds the write-once values that the store lacks.
// Disks that a recovery has presumed together are merged or refused together. A first generation without records yields to a quorum of another.
// Within a generation, conflict.go in package acceptor decides between the values of two histories.
//
// A disk can be from before a change of the members. So a cold start first asks the configured nodes that it does not list, and adopts
// their members. It ends without one only if a client confirms the disks or the operator says so.
// If that one returns afterwards, the members raise directory/restore, and it refills. A disk without
// records follows its peers' members, and passes them to nobody.
//
// # Memory snapshots
//
// A resumed or cloned virtual machine needs new connections. A coordinator prepares a new ballot on them. A node uses one only
// after a majority has answered a probe on earlier connections. Until then it refuses a client's requests, and for a peer it recovers
// first, as it does after a partition of over 10 s. If it then reaches only a bare majority of running nodes, itself included, it recovers from those after 1.5 s,
// unless its monotonic clock has lost over 1 s against a peer's clock. It then recovers as after a restart.
//
// A write that the resumed node voted for, and that two other nodes lack, can still be lost or saved again:
//
//   - if those two are the only peers that the node reaches, neither has a later mark of it, and the hypervisor advanced its monotonic clock;
//   - over a coordinator's connection that survived, until the node next reads a peer's log;
//   - if the snapshot is from the last round trips of a recovery.
//
// # Limits
//
//   - A key has at most 512 bytes, a register 2 MiB, and a value 16 MiB in 16,384 chunks.
//   - Beyond 32,768 replies that wait for an fsync, or as many queued reads, calls are refused.
//   - After 262,144 promises of abandoned writes, a node raises its vector and drops them.
//   - A client's vector may lead by 65,536, and a directory version by 1,024. That of directory/restore may also be any time up to a day ahead.
package protocol
