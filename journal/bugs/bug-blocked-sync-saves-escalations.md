# A sync that blocked for 1.5 s saved escalations

**Found by** a load run.

**Symptom.** With 2,000 sites on one disk, 1 to 3 of 4,000 answers escalated for a site that was `unavailable`.

**Cause.** Without earlier congestion, a commit of 1.5 s counted as a failed disk.

**Fix.** Every commit has the 6 s of a congested disk. The site defers the waiting requests every 0.75 s, so a query that needs it gets 503, and the retry finds the packet paid. A disk that has really failed gives 503 for 6 s, in place of escalations from 1.5 s on.

**Test.** `TestBlockedSyncOfASiteSavesNoEscalation` in `internal/testbed/simulation`, and `TestDeferredChargeOfABlockedCommitStaysPaid`.
