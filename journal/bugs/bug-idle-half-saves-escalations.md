# An idle or restarted coordinator that was cut off saved escalations

**Found by** the tester of the core under load, a model.

**Symptom.** One of two coordinators reached only the store, or the store and one of six sites. After a restart, or 20 s without a query, it was ready and saved
escalations with healthy sites as `offline`.

**Cause.** The even split was detected from history: a process had to have reached a majority once, or a query had to wait 1 s for the sites. No query waits for
offline sites.

**Fix.** The rule now follows the current streams: at most half of the coordinators, under a quarter of the sites, and no region's majority. It fails `/readyz`,
refuses queries at once, and ends 5 s after the sites return.

**Test.** `TestIdleOrRestartedCoordinatorWithFewSitesSavesNoEscalation` in `internal/coordinator`.
