# A restarting site counted as offline while it loaded its evidence

**Found by** a load run.

**Symptom.** In a rolling restart of 1,000 sites, 2 of 4,000 answers escalated for a running site.

**Cause.** A relay saw only attached streams and store calls, and the load precedes both.

**Fix.** A load of over 0.5 s is reported on the open connections, for at most a minute. The site then counts as shed, so a query that needs it waits, or gets 503. Until that first report it is as absent as it was before its start.

The first version also counted the load of a site that had been killed, or offline for long. Its return then gave 503 to queries that the previous release answers without it, which `TestShortFaultSchedule` and `TestDefinitionChangesUnderLoad` showed on a busy machine. A stopping site now tells its relays, which delays the stop by up to 0.5 s if one is silent. A relay takes the report only within 3 s of that, or of the last report.

**Test.** `TestSiteReportsALongLoad` and `TestSiteAnnouncesItsStop` in `internal/site`, and `TestLoadingSiteIsDelayedUntilItsMessagesEnd`. The rolling restart was not repeated.
