# When a path healed, the waiting queries saved a returned site as offline

**Found by** a model tester.

**Symptom.** An offline site or region returned behind a failed path to an entry, and the path healed 4 s later. Up to 46 queries at 20 a second, which were waiting for the region, saved escalations without the healthy site.

**Cause.** The fixes for [a site](bug-returned-site-stays-offline.md) and [a region](bug-returned-region-stays-offline.md) shed the site only until its region responds. The entry then took the return for one during the query, which no query awaits. Their tests never healed the path.

**Fix.** The entry remembers when a site's region was unreachable. A query that began in that time awaits the site if it has a working stream. Without one it is offline again after 250 ms, in which a presence can follow the delayed responses.

**Wrong guess.** The first version applied to every open query. One that had already found a site offline then got 503 when the region's last coordinator failed, which `TestHedgeIsAnsweredWheneverTheLastCoordinatorOfARegionFails` showed.

**Test.** `TestHealedPathSavesNoEscalationForAReturnedSite` in `internal/testbed/simulation`.
