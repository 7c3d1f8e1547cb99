# Partly open: a therapy of only one site yielded to a worse one

Found by the `method` tester, a model. One site gave pembrolizumab to 150 of 347 patients, with 60% responses, and a taxane was suggested.

**Cause.** A row needs two sites, since that of one would disclose its results. Only therapies with a row could prevent a suggestion.

**Tried.** Letting such a therapy prevent the suggestion if it did clearly better. The escalation then disclosed that result, and had no visible cause, so it was [undone](bug-off-target-veto-and-majority.md).

**Fix.** A rule that reads no outcome: nothing is suggested if a rankable therapy of one site has 20 courses and 30% of the patients, the share that noise may hide. The headline says so.
The stored decision of method version 3 has a flag for it.

**Cost.** The answer also escalates if that therapy is worse. Of 7,458 answers with figures, from synthetic networks of 4 to 60 sites and The Cancer Genome Atlas, one lost its suggestion, needlessly, and none was corrected.

**Open.** Below that share a worse therapy is still suggested. Only the site's outcomes tell that case from an ordinary one.

**Tests.** `TestWidelyUsedTherapyOfOneSitePreventsASuggestion` and `TestKnownIssueTherapyOfOneSiteYieldsToAWorseOne`.
