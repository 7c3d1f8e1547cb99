# One failed path failed the calls of healthy regions

**Found by** a model tester. With an entry tier, the path between a needed site's region and its backup region failed. For as long as that lasted, 15 of 40 calls failed at coordinators of other regions.

**Cause.** The entry in the backup region could not reach the site, and still reported good health. A requester's retries at other coordinators went to the same entry, whose 503 came too late for another.

**Fix.** An entry reports a region that has been silent, but not down, for 3 s, from the detector's existing state. Among entries in the same condition, a coordinator prefers one without that report.
It is not a worse condition, which would also end the retry at a second entry whenever all entries report it. The 3 s keep the start of an outage from sending all queries to the first entry with a verdict.
I first reported hidden sites instead. In a trace of an idle network, the site looked online for 3.6 s after the first query, on its stream to the backup region.
Counting the 3 s from the last response alone gave `TestOutageFailsNoQuery` a p99 of 368 ms. I blamed the return of the dead region, but a new entry counted the time in which it had dialled no relay.

**Cost.** Calls can still fail in those 3 s, and at the entry itself. While the path is down, the other entries take its forwarded load.

**Test.** `TestForwardersAvoidAnEntryBehindAFailedPath`.
