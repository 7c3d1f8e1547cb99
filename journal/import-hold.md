# What runs during an import's hold

## Problem

An import that forgets unsent packets holds the site's first releases until the site serves the new version. A query that needs such a packet waits or gets 503.
A fault record showed that this took about 18 s at 200,000 patients, against 6.4 s in the previous release.

The hold covered the write of the evidence file, the site's load of it, the build of the catalog, and its upload and registration.
Only the switch of the head and the registration need it. The first suspect was the file's encoding, but that took only 1.4 s. The load and the catalog took 11 to 13 s.

## Options

| option | verdict |
|---|---|
| **Write the file before the hold, and let the site preload it and build the catalog** | Kept |
| Build the catalog in the import's process, and pass it in a file | Not built. The site's load would stay in the hold, and the file would need a format, encryption and cleanup |
| Also upload the catalog before the hold | Not built. It would disclose the bounds of a version that may never serve, to gain at most 1 s |

The guard's rule is unchanged: the head names a pruned version only after the ledger has accepted the hold at the release count that the guard used.
If the site refuses the hold, the import deletes the file and runs the guard again under a new name, so the site cannot mistake the preloaded version for that one.
Without the new name, `TestImportDropsOnlyReleasesThatAreProvenUnsent` fails. `TestSentPacketsKeepTheirDistance` passed 30 seeds.

## Figures

A local cluster of 3 sites ran on 2 shared cores, at load averages of 100 to 225. The site of 200,000 patients imported its export with 5 more each time, without traffic.
"Before" and "after" alternated in one cluster. The release ran in its own, at network version 3, whose evidence is several times smaller.
The hold lasts from the import's lock to the site's `serving` log line. In two "after" runs the lock was too short for the poll of 10 ms, so those count from the write of the head.

| | hold, s | whole import, s | the site's peak, MiB |
|---|---|---|---|
| previous release | 4.5, 4.6, 5.6 | 16, 16, 17 | 407, 439, 439 |
| before | 14.4, 12.5, 13.8 | 77, 63, 69 | 1,439, 1,292, 1,446 |
| after | 1.0, 0.6, 0.6 | 67, 65, 60 | 1,467, 1,709, 1,492 |

The write of the file accounts for 1.4 s of the gain, and the preload for the rest.

## Cost

The time that left the hold is now time in which a new packet forces the second run of the guard: about 60 s in all, instead of 50.
So some imports that delayed queries now keep the whole history instead. An import that finds a new packet in the ledger after the guard's run skips the write and the preload.

## A new packet during the build

The largest site sends about 1.5 new packets a minute under the five-year study's traffic, so most of its imports by day meet one. The import used to finish the pruned build before it looked.
It now asks the site for its release count every second, and abandons the build at the first difference.
At 40,000 patients, with one new packet 6 s after the start, alternating imports took 31, 41 and 39 CPU-seconds before, and 22, 21 and 24 after.

Adding the late packet to the pruned version's history would save the rest. It was not built: the pruned version can already release a set that is 1 or 2 patients from that packet,
and the file that the site has preloaded would have to change during the hold.

## What remains

- A new packet late in an import still costs a second run of the guard. Accepting a packet that the pruned version also releases would avoid some, but needs a proof for its blocks and remainders.
- A later import misses its target of 60 CPU-seconds: see [the speed of the guard](guard-speed.md#later-imports).
