# A clean shutdown during a withdrawal forfeited the budget block

A model tester sent SIGTERM to sites under load while `site withdraw` ran. 7 of 120 stops forfeited 36 to 400 points, and none of 27 without a command did.

**Cause.** The shutdown cancelled the rebuild. The reconciliation then had an outdated version and called `stopAnswering`, which could not return the block with the cancelled context, but closed the streams.
The shutdown's own return of the block found no stream.

**Fix.** `stopAnswering` leaves the streams to the shutdown once the site's context is done. The site still sends no packet from then on.

**Cost.** None.

**Test.** `TestShutdownDuringARebuildForfeitsNothing`.
