# Keeping a site's heavy work out of its serving process

## Problem

A site of 70,000 patients has 76 MiB of evidence on its heap. Its rebuild peaked at 730 MiB in the same process, and the Go runtime cannot recover from a failed allocation.
Under a limit of three times its serving size, [one withdrawal ended the site for good](bugs/bug-withdrawal-exhausts-site-memory.md).

## Options

| option | verdict |
|---|---|
| A rebuild that fits beside the evidence | Not built. The live heap is about 500 MiB: 200 for the guard's history, 150 for two versions, and the rest for hash maps and prepared matches. The limit left about 290 |
| A guard that loads only the history near the withdrawn patient | Not built. Blocks are decided again for every profile, so it would be a new kind of rebuild, and the rebuild log would need both |
| The history in a mapped file | Not built. It would put patient-level sketches on the disk unencrypted |
| Serving on, and deferring only the profiles that match the patient | Rejected. The deferrals would disclose the patient's record |
| A worker process alone | It protects the site, but shares the site's limit, so the withdrawal would never end |
| **The command's process first, and a worker otherwise** | Kept. A command has the limit of the officer's shell or of the refresh unit, where imports already run |

## Design

A `versions.Task` is a function of `data_dir` and a CBOR input. The site decides on every task, so the command adds no second path: it only executes what arrives on its socket, if both are of one release.
The site holds the import lock and commits. A task only writes a temporary file, so the site can [abandon it at any time](bugs/bug-stopped-command-blocks-site.md). The definition travels with a task, because the files may have changed since the site's start.
A worker is `/proc/self/exe`, which survives an upgrade in place. It ends with its standard input, and raises its own `oom_score_adj`.

Evidence of under 1 MiB is handled in place, since a process costs more than it protects. A starting site also builds its catalog in place: that adds about 30 MiB at 70,000 patients, where a worker would add 177.

A failed worker defers requests for 2 minutes. Without that bound, one misconfigured site would give 503 to every query that needs it.
All tests of package `site` also passed once with a worker for every task.

## The switch

The first version passed the tester's script with little to spare. The switch itself was the next peak: package gob buffers a whole value, and grows that buffer and each long slice by copying.
`decodeInParts` cuts the value into messages of 64 KiB, and lets gob decode them in place. A new file format would be simpler to read, but would not help the files of a rolling upgrade.

| four loads of 70,000 patients, each beside the last; three runs on one thread | peak resident MiB | data segment after the first and the fourth, MiB | CPU-seconds |
|---|---|---|---|
| package gob | 264 to 304 | 239; 407 to 467 | 2.4 to 2.6 |
| parts, each integer read through `bufio.Reader.Peek` (two runs) | 207 to 210 | 217; 307 to 311 | 4.4 to 4.5 |
| **parts, from a buffer of their own** | 208 to 215 | 212; 311 to 319 | 2.8 to 3.0 |

Dropping the old version first would avoid the second copy, but would defer requests for the 2 s of a load at 200,000 patients.

## The guard's memory

| change | export | peak MiB before | after |
|---|---|---|---|
| one overflow entry per release, in blocks; maps that grow by half; smaller batches; no copy of the exceptions | 10,000 dense, import, one thread | 1,174 | 643 to the guard's end |
| the same | 20,000 dense, import, two threads | 2,351 | 1,520 |
| the same | 40,000, rebuild, one thread | 546 | 475 |

Each is one run, and the changes were not measured apart. The digests of the decisions are equal. The overflow index had 10.7 million entries of 16 bytes for 1.7 million releases, and its growth held them twice.

## What stands in the way

- **A dense import of 200,000 patients missed 4 GB** by far, until the history was [paged](guard-memory.md). 10,000 such patients give 1.7 million releases, and one takes about 300 bytes with its indexes, of which 112 are its sketch and query. The target leaves about 120 bytes in all.
- **The import's CPU is unchanged.** For 40,000 patients on one thread, the decisions take 30% of it, matching and summarizing 27%, sections 21% and the export 6%. No function of the guard has over 6% of its own.
  With a dense panel, the search for conflicts takes 36%, on the lines that first read a candidate list, a key's slot or an overflow entry. The host took 55 to 68% of the processors, which hides any gain below a tenth.
