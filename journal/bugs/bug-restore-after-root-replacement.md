# A store restore after `replace-root` dropped a site in silence

**Found by** the `manual` tester, a model. A site joined after the store's backups, and had not enrolled again after `replace-root`. After a restore it was in no list, and a profile of which it held most patients got a suggestion at coverage 1.

**Cause.** `replace-root` reset each member to its name, role and region. `token resume` took the site for one that had never enrolled.

**Fix.** `replace-root` records an enrolled site as revoked, which keeps it on the roster as missing. It keeps an earlier departure, and so does a later `network revoke`. This has no cost.

**Test.** `TestSiteStaysExpectedOnTheRosterAfterReplaceRoot`.
