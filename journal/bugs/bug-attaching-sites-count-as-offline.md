# Sites that were still attaching were saved as offline

**Found by** the `core` tester of links and partitions, a model.

**Symptom.** After a store outage of about 2 s, and after a restart of all coordinators of a large network, escalations were saved with healthy sites `offline`
or `late`.

**Cause.** A coordinator that loses all its connections closes its sites' streams, and they attach again only through the store. An entry allowed a fixed 3 s
for that, and took an outage under 3 s for none.

**Fix.** A relay says in its presence that it is recovering: from its start or that loss, until the store responds and no further site has attached for 3 s. A
site without a stream counts as shed while all its relays say so. The cost is 503 in that time for a query that needs a site which really is offline. One
restarted coordinator beside a running one costs nothing.

**Test.** `TestSitesThatAreStillAttachingCauseNoEscalation` in `internal/coordinator`.
