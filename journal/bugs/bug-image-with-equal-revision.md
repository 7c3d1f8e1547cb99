# A disk image and a restored store brought withdrawn patients back

**Found by** a model tester, who imaged a running site, backed up the store, withdrew five patients and restored both. The site started enabled, and counted them again.

**Cause.** A disk counted as old only if its settings had a lower revision than the store's. Here the two were equal.

**Fix.** Two more facts show it. `credentials_dir` gets the revision after each change of the settings, so a higher one there shows that both copies went back, also if the image is the later one or the store's rollback is undetected.
And a ledger with fewer charged points than the restored store is old. Either starts the site [paused](bug-both-copies-go-back.md).

**Cost.** One more synced file for each change of the settings.

**Limit.** If `credentials_dir` goes back too, and the store has no spending that the image lacks, everything that is left is a valid earlier state.

**Test.** `TestImageWithTheRevisionOfTheRestoredStoreStartsPaused`. The tester's case now starts paused.
