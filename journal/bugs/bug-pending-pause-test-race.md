# The test of a pending pause had a race

**Found by** `TestPendingPauseStopsAPublication`, which once registered version 2 where it expected 1.

**Cause.** The test began to intercept calls at the import's stage `publishing`. The end of the import's hold starts a reconciliation too, which could publish before that stage, and so before any pause. A delay of 0.5 s at the stage failed 3 of 3 runs. The site was right.

**Fix.** The test pauses the site in the first reconciliation that reads the registration with version 2 on disk. Its assertions are unchanged.

**Test.** The same.
