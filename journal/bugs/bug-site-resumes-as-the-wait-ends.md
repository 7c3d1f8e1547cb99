# A query got 503 if a needed site resumed just as the wait ended

**Found by** recorded runs of region outages: 11 of 86,400 calls at 400 sites, and about half of the failed calls at 2,000.

**Symptom.** The 503 came after 2.0 s and named a site that had been paused.

**Cause.** The site replayed other packets at once, while this query's first release waited for the disk or for the relay's credit. The relay ended the gather and rightly reported the site as shed.
The reply arrived about 60 ms later, when nothing awaited it. Earlier attempts had not reproduced this, because their queries were all replays or all first releases.

**Fix.** The entry asks such a site once more, and waits for at most an eighth of the timeout, as it does for a verdict. A request that late also makes the relay retry while the site lacks credit, which a second request for a withheld packet had missed too.

**Wrong guess.** The first version asked only a site that had counted as failed. On one path an idle stream keeps the site online, so 8 of 12 seeds still failed.

**Cost.** A 503 for a site that resumes with a lasting backlog comes up to 0.375 s later.

**Test.** `TestSiteThatResumesAsTheWaitEndsFailsNoQuery`, in which 4 or 5 of 300 queries failed before, and none with 16 seeds afterwards.
