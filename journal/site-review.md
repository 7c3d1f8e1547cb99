# Review of the site's speed changes

**Problem.** The ledger's preallocation, batched asks, allocation-free replies, bit-packed packets and the new FHIR decoder all trade
simple code for reused buffers and skipped work. A model that had written none of it read it against the promises. It judged fdatasync and
torn writes by reasoning from their known rules, without cutting power or opening the kernel's source, and the JSON library by differential tests.

## Bugs

Each test failed on the earlier code.

| assumption | fact | consequence | fix | test |
|---|---|---|---|---|
| A directory entry that one node listed can be written back at any later time. | The store may have been restored since. | A running coordinator published an entry of the lost history. It was ahead of its register, so the next writes, such as `token resume` or a revocation, reached no coordinator. | A round writes back only what the present sessions of its quorum have listed. | `TestEntryOfAnEarlierSessionIsNotWrittenBack` |
| A segment that is read while it grows yields a prefix. | With preallocation a reader can see zeros and then a later frame. | `site audit` on a busy site could warn of damage. A backup could keep that gap, and warn at every start after its restore. No earlier frame was lost. | Only the last 64 KiB can change, so readers copy them first, in one read. | `TestFramesAppendedDuringAReadAreNotDamage`, `TestBackupOfAGrowingSegmentHasNoGap` |
| A Condition has few codings. | Each pair of a diagnosis and a histology code was prepended to a copy of the list. This predates the speed changes. | 300 of each, in 8 KB, ran for more than 100 s in an import, and the CDS Hooks service uses the same code. | Linear time, and a limit of 64 KiB of pairs. | `TestConditionWithTooManyCodingsIsRefused` |

The first bug showed as a timeout of `TestRestoreDoesNotUndoTokenRevocation`, which looked like an effect of load: 2 of 15 runs on two cores.
A dump of the directory showed version 4 of the token registry in a store restored at version 2. The test's earlier authenticators were still running.
With the fix and the test unchanged, 120 of 120 runs passed, two at a time on each pair of cores, and so did 12,000 simulated schedules from the seed 9100001.

Dropping the unconfirmed entries at each new session was rejected: the other nodes would not list theirs again, so a completed write could be missed.
Listing everything again would send every catalog to every coordinator after each restart of a node.

## Suspicions that were wrong

| suspicion | why it holds |
|---|---|
| fdatasync might leave out a new file size. | It includes the metadata that a read needs, and the directory is synced when the segment is created. |
| A torn write might damage a durable frame in the same sector. | It writes the same bytes there, as an append does. |
| Reordered writes might hide a durable frame. | A sync covers every earlier frame, and a new process starts a new segment. |
| A full disk might leave a partial frame behind the next one. | It does if the next is shorter, but both callers write the failed payload again: `TestPartialWriteHarmsNoOtherFrame`. |
| A pooled release or a batch buffer might give an ask another's reply or audit row. | The requester is copied, and the profile refers to an arena that is never reused: `TestConcurrentAsksKeepTheirOwnReplyAndAuditRow`. |
| A batch might keep a version from before a withdrawal. | Each ask loads the current version, and a first release loads it again after its commit. |
| A rebuild might modify the version that is being served. | It copies the rows and the retired releases. |
| An abstention might differ for 0, 1 and 2 patients, or its bound from the catalog's. | The index has no list below 3 patients, and the release checker compares both bounds for every profile. |
| A record might not round-trip at the limits. | It does with 64 therapies, 2,000 sites, 2^24 patients and the extremes of noise: `TestRecordsAtTheLimitsRoundTripAndVerify`. |
| A cached decision might miss a change. | Each change of a site clears it, and the missing sites' bounds are set before it is computed. |
| The new decoder might treat letter case, nulls, duplicate names or invalid UTF-8 differently. | A fuzzer compares it with `encoding/json`. The old and new `site check` also gave identical reports for 400 random mutations of the mCODE sample. |

Nine fuzzers of these packages found nothing in two runs of a minute. In the first, several spent most of it minimizing inputs; `-fuzzminimizetime 20x`
prevents that. Of 118 re-saved forms of two FHIR exports, 95 gave the same report, 22 were refused with the position or the date at fault, and an empty NDJSON file gave 0 patients.

## Left as they are

- A swap that is still retrying its publish step while the whole store is restored can also put an entry ahead of its register. Its caller's deadline must outlast the restore, and `token resume` repairs the entries that are ahead by then. This was [fixed later](memory-snapshots.md#a-swap-across-a-restore).
- One read of a segment's end is not atomic with a write, so a reader can still see a torn last frame, as it could with appends.
- A last frame that the disk has zeroed looks like the end of the segment. The reservation in the store still covers its points.
- The asks of a batch share one clock reading, so a replay's row can be dated a few milliseconds before its first release.
