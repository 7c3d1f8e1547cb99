# An import with a dense panel took over 16 GB

The five-year study found it: a first import of 200,000 patients with a dense panel took over 16 GB, and so would each withdrawal.

**Cause.** The guard kept about 230 bytes in memory for each of 46 million releases, and more for a retired one. It also held the exceptions three times, and the encoder buffered the whole version.

**Fix.** The history [keeps an index of patient sets in memory](../guard-memory.md), and the rest in encrypted temporary files. Decisions and the file format are unchanged.

**Cost.** Such a build needs up to 5.5 GB of free disk, and an ordinary one of 200,000 patients 0.3 GB.

**Limit.** A later import with the whole history, and a withdrawal after it, each still take 4,450 MiB with the serving site. The target is 4 GB.

**Test.** `TestHistoryKeepsFewBytesOfAReleaseInMemory`, `TestHistoryInScratchFilesGivesTheSameVersion` and the others in `internal/site/disclosure/paging_test.go`; `TestGarbageOfALargeHeapIsBounded`.
