# A site that waited for an import or the store caused saved escalations

**Found by** the `site`, `record`, `stress` and `followup` testers, models.

**Symptom.** During a plain import, after an interrupted one, and after a restart during a dry run or backup, queries listed the site as `late` and saved
escalations. So did a quarter of the queries while a site waited for the store.

**Cause.** Four faults met. A held charge sent no deferral. A relay took the 3 s for which a deferred reply waits as the site's latency, withheld later
requests, and reported those as timeouts. A starting site took every holder of the import lock for an import that needs a hold. And nothing asked the site to
publish the version of an interrupted import.

**Fix.** Every charge that waits or is shed sends a deferral, and the relay counts that as the acknowledgement. An import takes a lock of its own for the hold.
When that lock is free and the disk has a newer version, the site publishes it. `/readyz` names a hold of over 2 s. The cost is 503 for the queries that need a
new packet of that site during the hold.

**Test.** `internal/site/hold_test.go`, and `TestSiteThatDefersEveryRequestNeverTimesOut` in `internal/coordinator/relay`.
