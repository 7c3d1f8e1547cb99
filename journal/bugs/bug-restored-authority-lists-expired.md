# A restored authority listed running nodes as expired

**Found by** the `operator` tester, a model.

**Symptom.** After the restore of a backup whose certificates had since expired, `network list` showed `certificate expired` for healthy nodes until each renewed, for up to 30 days.

**Cause.** The authority recovered enrolments from the nodes' certificates, but not renewals.

**Fix.** A certificate of the recorded enrolment that was issued after the recorded one replaces its dates.

**Test.** `TestRestoredAuthorityRecoversARenewal`.
