# A suspended import kept queries at 503 without a limit

- **Found by** a model tester, who stopped `site import` within its commit. Each query for a new packet of the site still got 503 after 134 s.
- **Cause.** The import holds the site's first releases, and the site deferred each one. The timeout of 2 minutes applied only to a site that awaits its own rebuild.
- **Fix.** After the same timeout, the ledger reports held releases as unavailable, so the site counts as missing. Replays continue. The hold itself stays, since the import may still commit a version that has forgotten those packets.
- **Cost.** None.
- **Test.** `TestSiteIsMissingAfterAHoldExceedsItsTimeout`.
