# A removed site registered again

**Found by** the `operator` tester, a model.

**Symptom.** A site that started after `network remove`, and before its revocation had arrived, returned to the roster and then stayed missing.

**Cause.** The removal raised the incarnation by 1, and so does every start.

**Fix.** A registration holds the site's enrolment id. The removal marks it, and the roster refuses every request under that id, also from a site that had left
before. A new enrolment readmits the site.

The `site` tester of this fix, a model, found that a site which had just enrolled again was still registered under its earlier id, and so returned.
The removal now also stores the authority's newest id, for a site that never registered too.

**Test.** `TestRemovalCoversAnEnrolmentThatTheSiteHasNotRegistered` and `TestRemovedSiteStaysRemovedAfterARestart` in `internal/site`.
