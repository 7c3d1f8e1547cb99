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
