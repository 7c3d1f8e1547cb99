# The operator's jobs at 2,000 sites

## Problem

With N sites and K coordinators, four things grew with K × N or stopped at a fixed size:

| what | before |
|---|---|
| `/v1/status` | every coordinator sent a map of every site: 13.6 MB at 2,000 sites in 100 regions (calculated) |
| `site-history/` | 2,121,019 bytes at 7,000 sites, above the register's limit; encoded in 80 ms under a mutex that every answer takes |
| a roster change | 2.4 ms at each coordinator at 2,000 sites, and 14 ms at 10,000 |
| issued tokens | at most 2,000, so not one per hospital |

Admitting 2,000 hospitals also took 2,000 commands, and the operator could not see a site's release or backup.

## Status and history

| option | finding |
|---|---|
| One register per region, to which every entry adds | Not built. Each entry would swap 100 registers per interval, and contend with the others. The figures would be as old as the interval. |
| Each region's relay keeps its sites' history | Not built. The history of a region would be unavailable exactly while that region is down. |
| Report only the sites that missed an answer | Not built. With 1% of the replies stalled, every site has missed one within minutes. |
| **Columns of varints, sent only by coordinators that saved answers** | Chosen. Under the [entry tier](entry-tier.md) those are about ten, so a status takes 10 × N tallies and 3 × N round trips. |

Names were most of the bytes. The request now carries a digest of the roster's names, and a report lists them only if its own roster differs.
A coordinator also reports only its slow links to other coordinators, and only entries export the metrics of all sites.

`BenchmarkHistory`, on one core of a busy machine, with names of 25 bytes and a week at 1,000 answers a second:

| | 2,000 sites | 7,000 sites |
|---|---|---|
| register, bytes | 280,298 | 980,298 |
| under the mutex; the whole encoding, ms | 0.5; 1.5 | 1.4; 4.2 |
| one entry's report: bytes; to build and to add it, ms | 22,043; 0.4 and 0.1 | 77,043; 1.5 and 0.4 |

The register fills at about 15,000 sites. The store lets a coordinator write exactly one such key, so format 2 replaces format 1 under it, and only from network version 4.

A site's release and backup time could have gone into its registration, where they would outlast a disconnection. But each backup would then change the roster,
and every query in flight would ask all sites again. They are a message to the site's relays instead, and absent while it is offline.

The cost of a site's absence depends on its bound for the profile. The heard share deliberately does not, so the new count is for auditors, who can read bounds anyway.

## Roster changes

A roster rebuilt its index, its table for answers and its duplicate groups after any change. Each is now shared with the previous roster unless a field that it reads has changed.

| `BenchmarkApplyDirectory`, ms | 400 sites | 2,000 | 10,000 |
|---|---|---|---|
| a site restarts | 0.04 | 0.11 | 0.8 |
| a site's sketch changes | 0.08 | 0.4 | 2.5 |

What remains is the scan of the directory for newer registers, because the store's client returns a snapshot and not a list of changes. It is still N at each coordinator,
at most once per directory read. The duplicate comparison at a start is still N²: 39 ms at 2,000 sites and 0.9 s at 10,000.

## Tokens

| option | finding |
|---|---|
| Raise the constant | A record takes up to 400 bytes, so 2 MiB guarantee about 5,000. Each new token would send all of them to every coordinator. |
| One register per token | Every scan and copy of the directory would grow with the tokens, and two commands could give one person both roles. |
| Shard revocations too | A coordinator of the earlier release reads one register, and would miss them. |
| **64 shards by requester for new tokens, from network version 4** | Chosen. Nothing is migrated: earlier tokens stay where they are until they expire. |

`token resume` must delete every token in one step. A shard therefore counts only under the restore id that it was written with.
A revocation writes only the first register, and the next token of a shard removes the revoked records. The list of revoked ids still only grows, by 15 bytes each, so about 100,000 fit.

## The list of sites

`network add-sites` admitted 2,000 sites in 1.3 s, and a repeat took 0.06 s. The token files are written before the one write of the members' file, so a crash leaves only void files.
Of 52 generated variants of a small list, 34 gave the same sites, and 18 had an invalid name, no rows or no such column, which the error named.

## The jobs under load

Every node ran on 16 cores and one disk, which other work also used. Sites had at most 5,000 patients, regions were up to 80 ms apart, 2% of the sites were offline and 1% of the replies stalled. No site was paused.
The Go client sent 50 queries a second unless stated. Each row is one run, and no check found a wrong answer; that of the run marked * could not finish.

| job | sites, regions | result |
|---|---|---|
| `status --url`, five calls; `--cluster`, two | 1,000, 50 | 0.17 to 0.32 s; 0.33 and 0.38 s |
| the same at 5 queries a second | 2,000, 100 | 0.21 to 0.30 s; 0.55 and 0.71 s |
| the same at 20 a second, right after a slow start, while 177 of 600 queries failed | 2,000, 100 | 0.4 to 2.4 s; 2.0 and 3.1 s |
| every site restarts within 48 s, 40 at a time | 1,000, 50 | 0 of 4,000 queries failed, and 2 escalated needlessly; p99 1,947 ms |
| a therapy is added at the default pace of 4 sites a second, through the switch | 400, 40 | 0 of 6,500 failed; p99 366 ms, and 587 in the 10 s of the switch |
| the same, only the first 100 s, in which 372 sites rebuilt | 1,000, 50 | 0 of 5,250 failed; p99 1,094 ms |
| the whole change at 10 sites a second | 1,000, 50 | **3,121 of 6,000 failed** |
| a therapy is retired at 25 sites a second* | 1,000, 50 | **2,457 of 3,750 failed** |
| every node moves from the release within 50 s | 340, 34 | **10 of 5,500 failed,** all before the first restart; p99 1,509 ms |
| the same, then `raise-version` and the change to the entry tier | 340, 34 | **9 of 4,750 failed,** all before the first restart; p99 1,788 ms |

- **The fast definition changes** were paced to fit a three-minute run. At 10 sites a second, over 1,700 threads waited for the one disk that the sites and the store shared. Whether a store with its own disks keeps that pace is not known.
  Each rebuilt site uploads the catalogs of both definitions, although that of the active one describes the same courses.
- **The upgrade's failures** came when the released coordinators applied `max_direct_coordinators`, and all dialed each other at once. They reported that they reached at most half of their peers. The manual now says to do that at a quiet time.
- **A rolling restart returns every lease,** so half of the upgrade's queries waited for the [requester limit](standby-leases.md).
- **A query that starts on an outdated roster still asks every site again,** unless sites have only restarted. Asking only the changed ones was not built:
  the query would have to start again whenever such a site is late, because its bound came from the earlier catalog, and a site that has just rebuilt is the likeliest to be late.
