# Reads of an id made its submission fail

**Found by** the `store` tester, a model, as a regression of the [fences](bug-not-found-then-saved.md). A client polled an id at a coordinator 10 ms from the store, while the id was submitted at one 160 ms away.
With 20 ms between reads, 5 of 6 submissions got 503 after 3 s, although the sites had spent budget.

**Cause.** A read that finds a writer's promise backs off twice before it outbids it. The backoff was a multiple of the reader's own round trip, and both together were shorter than the writer's.
So each attempt of the writer was preempted between its prepare and its accept. The test of polling gave all clients the same round trip.

**Fix.** Each of these two backoffs lasts at least 300 ms. Only a timer changed, so a 404 is as final as before.
A writer that needs more than 600 ms from its prepare to its accept can still be preempted, and then tries again.
Rejected: a read that never outbids would answer 503 for good after a writer has stopped between its prepare and its accept.

**Cost.** A read that meets a writer's promise takes 300 ms longer, and the first one after an abandoned promise 600 ms. Other reads are unchanged.
In the tester's setup all 12 polled submissions succeeded, in 1.0 to 1.1 s, against about 0.85 s without a reader.

**Tests.** `TestNearReaderDoesNotPreemptADistantWriter`, of whose 20 cases 15 failed without the fix, and `TestReadFencesAWriterThatStoppedAfterItsPrepare`.
