# Old directories lost a confirmed pause

**Found by** a model tester, who stopped a site cleanly, started it while the store was unreachable, and paused it. After a crash, both directories went back to copies from two starts before, and the site sent packets.
An image of the running site from the last hour did the same.

**Cause.** The command succeeded with copies on one host only. [Old directories](bug-both-copies-go-back.md) pause a site, but these equal a planned rollback or a crash.

**Fix.** The site's [coordinators keep the pause](../pause-copies.md), and the command fails if neither they nor the store took it.

**Test.** `TestPauseAfterACleanShutdownSurvivesOldCopiesOfBothDirectories`, `TestPauseSurvivesACopyFromTheSameRunUntilTheSiteIsEnabled` and `TestPauseWithoutACopyOutsideTheHostHoldsAndIsNotConfirmed`.
The tests of the markers now hide the coordinators' copies, which would make them pass without a marker.
