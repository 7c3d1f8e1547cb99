# The other endpoints of a waiting consultation held their credit

**Found by** reading, after the benchmark's incomplete consultations, in which a further query had [failed at once during a burst](../narrow-profiles.md#consultations).

**Cause.** A part is saved only after the exact query. While that waited 2 s for a paused site, the closed parts kept their credit, and then reported those 2 s as their latency.
The window took that for a queue, and refused further parts. A refusal also makes every waiting query of that entry fail.

**Fix.** A part returns its credit once its gather has closed.

**Test.** `TestQueryThatWaitsForAnotherSaveHoldsNoCredit`.
