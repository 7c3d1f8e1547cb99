# Audit of the code against what it relies on

The tests show that the code does what its authors expected of each library. They cannot show that the expectation was right.
A model that had written none of the code therefore read it against the source of Pebble 2.1.7, renameio 2.0.2, go-oidc 3.22.0,
huma 2.40.0 and cbor 2.9.6, and against the text of the CDS Hooks specification (`current.md` of cds-hooks/docs). Paxos, crash
vectors, crypto/tls and the OAuth RFCs were checked by reasoning from their known rules, without opening the papers or the sources.

## Mismatches

Each test below failed on the earlier code, except the three marked *, which need the new interfaces.

| assumption | fact | consequence | fix | test |
|---|---|---|---|---|
| Opening a backup verifies all of it. | Pebble takes a short last log for the trace of a crash, and opens without the rest. | `store restore` reported success and lacked up to a memtable of answers. | A backup lists its files' SHA-256. | `TestRestoreRefusesIncompleteBackup` |
| PKCE, state and nonce protect a sign-in. | With several providers and one redirect URI, they do not stop the mix-up of RFC 9700, section 4.4. | One hospital's provider could obtain the code and verifier of another's user, and for a public client that user's token. | One redirect URI per provider. | `TestCodeFromAnotherProviderIsNotExchanged`* |
| A newer revocation list includes the older. | Not after the authority is restored from a backup. | Its next list readmitted every node revoked since. | Nodes keep the union. | `TestRestoredAuthorityCannotUndoRevocation` |
| go-oidc follows a provider's keys. | It fetches only when no cached key verifies, and then once per invalid token. | A withdrawn key could stay valid until a restart, which the manual told operators to do. | Package `jwks` fetches every minute, and at most 4 times a second. | `TestWithdrawnKeyExpiresAndOutageKeepsKeys`*, `TestInvalidTokensArePaced`* |
| go-oidc validates an ID token. | It ignores `azp`. | A token issued to another application was accepted if it also listed this client. | `azp` is checked. | `TestJWTClaims` |
| A truncated prefetch has a `next` link. | CDS Hooks forbids such links. | A card was built without the missing variants. | 412 for too few entries, or an OperationOutcome that reports a partial search. | `TestInvalidCallNamesTheCause` |
| A peer that completes no frame in 10 s is silent. | An 8 MiB fetch takes longer below 7 Mbit/s. | A store node on such a link would never recover. | Every 16 KiB counts. | `TestHeartbeatSeparatesSlowFrameFromSilence` |
| renameio is durable, and writes beside the target. | It does not sync the directory, and stages in `TMPDIR` when that is on the same file system. | A power loss could bring back an older revocation list, and a crash leave a key in `/tmp`. | Package `durable` writes those files, and syncs new directories. | `TestWriteFileStaysInItsPrivateDirectory`; the syncs have no test |
| Every valid query id is a path segment. | ServeMux resolves `.` and `..`. | A saved answer was redirected to a 404, unless the client escaped the id. | The server escapes them. | `TestDotIDsCanBeRead` |
| huma gives 4xx for bad input. | A truncated body gives 500, and a late one 408. | A status outside the documented list. | 400. | `TestIncompleteBodyIsBadRequest` |

Discovered endpoints and redirects could also be plain HTTP, and the CDS Hooks service answered 401 when it could not fetch keys.
They are now refused, and 503.

For the backup, flushing the memtable before the checkpoint was rejected: it moves the answers into checksummed tables, but still leaves
Pebble to decide which damage is an error. For the mix-up, the `iss` parameter of RFC 9207 was rejected because not every provider sends it.

## Suspicions that were wrong

| suspicion | why it holds |
|---|---|
| `LogData(nil, Sync)` might not cover writes in an earlier log. | Pebble syncs a log when it rotates it, and panics if that fails. |
| `BackgroundError` might stop a node for a cancelled compaction. | Pebble only logs that error. |
| Promises are in memory only. | A quorum that a lost promise took part in shares a node with the recovery's collection, so the new vector, and with it every later ballot's epoch, is higher. |
| Two vectors with the same sum might both get a quorum. | The quorums share a node, and a node's vector only grows. |
| A copied record might make a ballot look chosen. | A copy is never counted as a vote, and reporting a proposed value to a later ballot is safe. |
| A peer might forget a recovering node's new incarnation in its own crash. | It recovers from a node that either knows the incarnation, or shows the peer's new one and restarts the collection. |
| A read without write-back might return a value that is not chosen, or a false 404. | A value needs a quorum of durable votes or the chosen mark, and 404 a quorum with no record under one vector. |
| A swap that reports failure might take effect later. | It reports only after a higher ballot or a later version is chosen. |
| CBOR's limit of 131,072 elements might refuse stored state. | The longest arrays have 100,000 withdrawals, 65,536 versions and 4,096 fetched records. |
| Resumption might skip revocation. | Nodes issue no session tickets, and check the list after each handshake and on open connections. |
| The raw socket might be written concurrently. | crypto/tls serializes writes, and its `Close` sends no alert during one. |

The store's simulation also passed 20,000 schedules from the unused seed 7700001, with 181,432 crashes.

Later changes limit a site's connections, grow a frame's buffer as its bytes arrive, sync the audit log's replay rows, and keep
requesters' shares across a rollback (`rollback-of-revocations.md`).

## Left as they are

- A certificate's expiry is checked at the handshake only, because renewal keeps connections open. Revocation closes them.
- A file-by-file copy of a running store node can have a gap behind its cursors. The manual allows only backups and atomic snapshots.
- A clinician who knows a site's other patients and sees it go offline isolates 21% of targets. Noise only lowers that to 13%, at the cost in `noise.md`.

## The store after its CPU and rollback changes

Group fsync, the header journal and filter, chunk deltas, pipelined catch-up, repeated accepts and the rollback check were written in parallel.
A model that had written none of them read them together, and against Pebble's batch and commit code and the dictionary code of S2 in klauspost/compress 1.20.3.
It found no loss of a saved answer. Each test below failed before its fix, and the layout on disk is unchanged.

| assumption | fact | consequence | fix | test |
|---|---|---|---|---|
| A request without a quorum after 1 s has failed. | An overloaded store replies later. The retry prepared again and ignored those replies, and each node that had voted returned the whole value. | A livelock. At 1.2 s per reply no save fitted in a query's 3 s, and above 4 s a save never ended. | A retry repeats the same request, and late replies count. | `TestSlowRepliesCostNoFurtherRoundTrip` |
| Each node may raise the restore entry. | A node that recovered later raised it above the version that a quorum had already shown. | A `token resume` at that time was undone, and a coordinator that had just started refused until its next restart. | The entry lists the stamps that it reports. | `TestEachLossRaisesRestoreVersionOnce` |
| A published directory version is never above its register's. | After a rollback, a surviving disk or a retried swap can publish one that the registers lost. | It hid the next writes of its key, such as a revocation or `token resume` itself. | `token resume` rewrites such registers until they pass it. | `TestRepairOvertakesPublishedVersionThatItsRegisterLost` |
| The base of a delta is a full chunk. | Only on the node that encoded it. A node that copies from peers with different bases can hold that base as a delta. | Chains without a bound: 64 lookups instead of 6 for a read, after 200 chunks copied in the worst order. | The node encodes such a chunk again. | `TestCopiedDeltasFormNoChain` |

The livelock was reproduced with five store processes on two cores, paused for 1.5 s while 5,500 saves of 100 KB without a deadline sent their accepts; one run each.
Before the fix, 341 saves had ended after 6 s and no further one after 73 s, while one node executed about 500 prepares per second and reads timed out.
After it, all had ended at the first sample, after 5 s, with no further prepare. A coordinator could reach this state, but its deadlines ended each save after 3 s.
Resending only to the failed nodes would save the duplicates, but would rely on no request being lost, which `TestLostRequestsAreSentAgain` does not assume.

A running client could also write a lost version back. Dropping its unconfirmed versions at a new restore entry passed
`TestMirrorPublishesNoLostVersionAfterRollback`, but needs the store to know of its loss. The mirror writes back only what the nodes' current sessions have listed instead.

The check for a chain reads the base of each copied delta. An empty node copied 40,000 answers in 3.0, 2.5 and 3.3 s without it, and in
2.9, 2.7 and 2.8 s with it (`BenchmarkStoreHistory`, four cores, in turn). With a history larger than the cache it was not measured.

| suspicion | why it holds |
|---|---|
| The filter might deny a stored key. | Every header, copied ones too, enters it in `Apply`. It is unused until its scan ends, and that scan first merges the previous run's journal. A full filter only passes more absent keys. |
| A crash might fall between the journal and the insert, or a backup lack the journal. | The inserts and the journal's deletion are one batch. A journal entry is in the batch of its record, and a checkpoint commits that batch first. |
| A reply might leave before its write is durable. | The syncer takes the held replies, then reads the write count, then commits and syncs. |
| A delta's base might be missing, replaced or lost in a crash. | A chunk is never replaced, a delta is refused without its base, and a crash loses only a suffix of the log. |
| S2 might not reproduce a chunk from a dictionary, above all at its limit of 64 KiB. | 257,264 random pairs of 0.5 to 140 KB all did. |
| A page that is requested ahead might count toward a later collection. | It carries the collection's id, and pages finish in order. The simulation did not request ahead, and now does. |
| A repeated accept might choose a second value. | It duplicates the writer's own request: the same ballot, value and vector. |
| A crash, a power loss or a lost minority might raise the restore entry. | A stamp is sent only after a sync, and the log's end never falls on an intact disk. The simulation checks it. |
| A reused buffer might make a client's latest write look lost. | No caller modifies a value after `Commit`. |

The simulation then passed 30,000 schedules from the unused seed 9100001, with 271,807 crashes.

Left as it is: a round of the directory still gives up after 2 s. Its retries add no load, and at that round trip no query can be saved.
