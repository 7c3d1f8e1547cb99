# A crash loop after a planned stop kept queries at 503

**Found by** a model tester, who stopped a site with SIGTERM and then killed each new process during its load. All 56 queries of 149 s got 503.

**Cause.** Each report of a load extended the relay's wait. The limit of 2 minutes was the site's own, and each process started it anew.

**Fix.** The relay counts the same limit from the announced stop.

**Test.** `TestCrashLoopAfterAPlannedStopIsDelayedOnlyForALimitedTime`.
