# A long rebuild kept queries at 503

**Found by** a model developer, who killed a withdrawal's command and two workers at a dense site: 298 of 315 queries got 503 over a rebuild of 12 minutes. A model tester repeated it with one killed and one throttled worker.

**Cause.** The site compared the time with its limit of 2 minutes only at the end of a reconciliation, and a rebuild is part of one. A site that an unanswered store had suspended had no limit for the following rebuild either.

**Fix.** The responder holds the deadline, and replies `unavailable` after it. A failed worker starts it, and so does a reconciliation of a suspended site once the store responds. An unanswered store clears it.
Closing the streams instead would need the reconciliation's lock, or forfeit the budget block.

**Test.** `TestLongRebuildEndsTheDeferralOfRequests`.
