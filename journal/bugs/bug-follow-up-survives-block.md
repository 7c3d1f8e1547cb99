# A follow-up outlived a block of its requester

**Found by** a model tester.

**Symptom.** After `token block` and `token unblock`, a pending follow-up asked the sites, unless somebody had read its state during the block.

**Cause.** Only a read or a due attempt saw the block.

**Fix.** The registry lists each ended block, and a grant holds the length of that list, so any later block ends it whenever it is checked. Checking the pending tasks at each change of the registry was rejected on paper: it misses a block while the shard has no worker.

**Test.** `TestBlockEndsAFollowUpThatNobodyReadsMeanwhile` in `internal/coordinator/followup`. `TestGrantEndsWithABlockOfAnyNameOrWithItsIssuer` had relied on the bug to reuse one grant. It now takes a new grant for each name, and also checks the old one after the block.
