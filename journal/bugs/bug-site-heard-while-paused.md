# A site seemed to be heard while it was paused

**Found by** the independent fault check, a model: a site with a throttled disk was heard in queries that began up to 47 ms into its recorded pause.

**Cause.** The check was wrong. It assumed that SIGSTOP acts within a fixed delay. Linux gives the signal to one thread, which stops the others only when it next leaves the kernel.
While that thread is in an uninterruptible wait, as for a slow disk, the others keep running. A process whose main thread was blocked for 300 ms wrote 151 more bytes, one per
millisecond or two, after `kill` had returned. The original run kept no thread states, so this explains it but does not prove that it happened there.

**Fix.** `SignalNode` waits for the kernel's report of the stop, and the pause starts then. The fault runner's allowance of 100 ms is gone, so the check is stricter.
The full fault schedule, with 46,135 calls, heard no paused site.

**Test.** `TestSignalNodeWaitsUntilEveryThreadHasStopped` in `internal/testbed/localcluster`.
