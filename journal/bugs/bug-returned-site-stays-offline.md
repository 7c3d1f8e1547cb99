# A site that had returned stayed offline behind a failed path

**Found by** a model tester.

**Symptom.** For 5.6 s, an entry without a path to the site's region saved escalations, while other entries gave suggestions.

**Cause.** The entry trusted its last proof of the failure for 5 s.

**Fix.** A query lists a site as offline only if a relay of its region has responded since the query began, or all of them have been down since their last response. Otherwise the site is shed.

The first version made the queries of a returning region wait one more round trip: two of 28 outage scenarios missed their p99 of 300 ms. A site without a working stream is now also planned at its region, and a new presence counts as a response.

A region that has been down [kept the earlier rule](bug-returned-region-stays-offline.md) at first, because its connections return to each entry at another time.

**Test.** `TestSiteThatReturnsBehindAFailedPathIsNotOffline` in `internal/testbed/simulation`.
