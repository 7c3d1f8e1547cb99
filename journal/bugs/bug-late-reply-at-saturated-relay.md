# A reply that was 3 s late at a saturated relay gave an escalation

**Found by** a review of the rebuilt query path, by a model.

**Symptom.** A site that answered other requests at once, and one request after 3 s, was saved as `late` while its relay was saturated. The first release gave
503.

**Cause.** The relay reported a timeout once a retransmitted request was unanswered and later ones were acknowledged. Without spare credit the other paths are
withheld, so load could have caused that.

**Fix.** A site that replies to other requests times out only if its relay had spare credit for 1 s of the gather. A short burst therefore still allows an
escalation, and so does a silent site. The cost is 503 in place of that escalation above `second_path_rate`. The test that had replaced the first release's, and
expected the escalation, is gone; its second half is kept.

**Test.** `TestSiteWithABacklogUnderSaturationCausesNoSavedEscalation` in `internal/coordinator`, which is the first release's test.
