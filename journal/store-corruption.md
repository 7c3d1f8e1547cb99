# Corrupt files in the store

**Gaps.** Pebble takes a damaged last MANIFEST record for a torn write, drops its table, and replays the write-ahead log on top. The node then voted with
cursors that claimed the lost records, and empty nodes adopted them. Each batch now sets the key of its number and deletes the previous one, so an
intact database has two such keys and the check at open is one short scan. Without it, the simulation loses a value at seed 406.
A test flips a bit in every seventh byte of the tables, log and MANIFEST; each result is a prefix of the writes or a reported corruption.

**Latent corruption** was suspected to stop a refill. It did: the source exited at the bad block, so three nodes with one flipped bit and one lost disk served nothing.

| option | outcome |
|---|---|
| Exit, or wipe at once | Either loses a second disk when it is needed most. |
| Return an error from every storage read | About twenty call sites, where one missed check turns damage into "not found". A read panics instead, and each call catches that. |
| Excise the table's key range and fetch it | Not built. A table in level 0 spans headers, log and contents, and the node would need a pending state for keys. |
| Serve the readable records, and refill the whole node once the peers can | Kept. It is the path of a lost disk, and foreign disks share it. It is as slow as a refill. |

The first rule waited for a majority of voting peers. The simulation deadlocked at seed 14127: a restarted peer needed a record that the damaged node could not read.
A damaged node therefore also refills when every peer has a current disk.

The scrub checks block checksums only. Digests are not compared between nodes, so a gap from before the batch numbers stays unseen.

**Backups** used `CheckLevels`, which reads no filter block. They now share the scrub's check, and must reach the batch number of their checkpoint.
For their key, a node's private key changes with each renewal, and a passphrase would change the command line. A key in the store is lost with the store.
The authority derives it from the root key, which the operator already backs up.
