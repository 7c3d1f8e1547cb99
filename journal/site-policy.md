# Keeping a hospital's policy

## A lost configuration file

A restore on a new host starts from a default `node.toml`. A floor of 10 became 3, and the site released packets of 3 patients.

| option | outcome |
|---|---|
| refuse a restore under a weaker file | misses an edited or outdated file without a restore |
| answer nothing until someone confirms | safe, but takes the site out of every query |
| keep the stricter value in the settings, kept | the site answers, and the officer's existing commands are the confirmation |

The first release never stored `budget_limit`, so a restore of its backups can only warn. Their floor comes from the newest evidence version.
A first `budget_limit` replaced the default without a confirmation; see bug-budget-limit.md.

## Pause

A pause waited for an fsync of its audit row and then for the store, so either outage left the site answering. It now changes memory first. A marker file and
the store follow independently. Other settings still need the store: merging them later could override a confirmed change, whereas a late pause only withholds.
A pause that only the markers hold is lost with [both their directories](bugs/bug-backup-does-not-restore.md). `site status` says when that is so.

## A lost ledger file

Segment numbers cannot show the loss: the next start reuses the number of a removed last file, and an emptied file looks new. A replay without its release row
shows only packets that were replayed; that check remains for logs of the first release. The audit log now holds an 8-byte digest of each ledger frame, which also finds an older copy.

## Withdrawal lists

`--allow-unknown` turned every misread id into a success. Decoding more formats does not close that, so an unknown id is also refused if it looks damaged or
is a respelling of an imported one. Ids are stored as hashes, so only enumerable spellings are found; the command warns of the remaining unknown ids.
An import normalizes ids to NFC, and a withdrawal did not.
