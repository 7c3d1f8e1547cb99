# Classifying a missing site

## Problem

Whether an answer may be saved without a site was decided in the survey and three helpers, which read the detector's state as they went. No test could enumerate the rule.
The detector also caches one verdict across queries, `offline`, and has three fields only to invalidate it. The aim was one pure function of the reports for this query, and no cached verdict.

## Built

`classifySite` decides between `late` and `shed` from a `siteReport` of ten fields, which `collectReport` fills. Its test enumerates all 3,072 reports against the grounds and objections of the rule.
A second test shows that at the deadline no report gives `late` without an observation during the query. The rule is unchanged.

`Machine.CheckInvariants` runs after each event of a simulated coordinator, in networks of up to 64 sites. The package comment lists the states and the invariants.

## Not built: `offline` from this query's reports

The cached verdict is still there. It would go if a relay stated for each query "no stream for 3 s" or "silent for 3 s", and the store stated "region down" in its reply to the prepare. Neither message exists:

- `wire.ItemOffline` says only that the relay has no stream now. Without the duration, an entry would either save an answer without a restarting site, or make every query that needs a dead site wait 1 s for its proof.
  [The first detector](failure-detector.md) did the latter, with a p99 of over 2 s in every silent fault.
- The witnesses answer a separate call at each poll, about 1 s after a region fails. A query that must have its own verdict would wait for that, unless the store nodes keep probing and add the result to each prepare.
- An outage is a share of the whole network's sites, which no single relay sees.

The first two change the response and the prepare, which the planned reports of whole rounds replace. So the cache should go with those. This is reasoning; no variant was run.
