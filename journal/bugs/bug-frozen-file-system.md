# A frozen file system stopped the whole site, and `site pause` never returned

The journal suspected it, and the tester of the manual and a fixer, both models, reproduced it with `fsfreeze` on an ext4 image. After one replay the site fell silent, and `site pause` hung without reaching the store.

**Cause.** Each audit record was stored to a shared mapping of the staging file, under the log's lock. The page fault waited in the kernel. Go cannot preempt a goroutine there, so the next garbage collection waits for it too.

**Fix.** The record is written with two `pwrite` calls in a goroutine of its own. The caller waits for 1 s at most, and the log then refuses replays until a flush has created a new file. The site answers `unavailable`, and a pause reaches the store.
A plain `pwrite` would have blocked the streams' readers, which also carry that store call.

**Cost.** With 16 sites at 200 queries/s on three cores, in two alternating runs each, the sites used 1.11 and 1.12 ms of CPU per query instead of 1.00 and 0.89. p99 was 198 and 200 ms instead of 199 and 198.
The later build also had unrelated changes. Higher rates were not measured.

**Test.** `TestBlockedStagingFileRefusesTheReplayAndBlocksNoCaller`.
