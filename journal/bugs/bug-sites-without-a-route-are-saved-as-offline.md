# Healthy sites without a running relay were saved as offline (open)

**Found by** a model tester, in [a record at 400 sites](../fault-check-version-5.md). Both coordinators of a region and one of its backup region were paused. Two of 36,899 answers escalated for five healthy sites.

**Probable cause.** A site has one stream to its backup region. A pause closes no connection, so it does not dial the other coordinator there at once, and that one reports that it lacks the site. The simulation gives such an escalation for the same three pauses.

**No fix was tried.** An entry cannot tell these sites from those of a region that has failed together with one backup coordinator. A stream to each backup coordinator would, at a third more connections.

**Test.** `TestKnownIssueSitesWithoutARouteAreSavedAsOffline`.
