# The Bulk Data client gave up after passing faults, or hung

A model tester found it with a mock server. Six isolated 503s during the polling, one refused token renewal, a 408 or an expired signed URL ended an export. A stalled body
held the refresh for its whole timeout of a day. An assertion without `iat` failed by Keycloak's rules, and the export of a killed refresh blocked each retry.

**Cause.** Failures were counted per request, and polling is one request. Only the header had a timeout, and the status URL was only in memory.

**Fix.** A 202 resets the count. A 408 is transient, and so is any token error after a successful sign-in. The transport gives every body an idle timeout of 2 minutes.
A refused file makes the client read the manifest again. The status URL is in `data_dir/refresh-status-url` until its export is deleted. A 405 repeats the kick-off as a POST,
and a `Retry-After` date is compared with the response's own `Date`.

**Cost.** A file with neither a length nor a count is downloaded twice, because a lost connection looks like its end. So is one below its count, before the import refuses it.

**Test.** `TestDownloadSurvivesTheFaultsOfRealServers`, `TestStalledBodyIsRequestedAgain`, `TestAbandonedExportIsDeletedBeforeTheNextOne` and `TestDownloadIsCompleteOrFails`.
