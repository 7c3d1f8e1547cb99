# A duplicate hid a copy that could still be heard

**Found by** a model tester. One copy was paused and the path to the other had failed. The entry saved an escalation that listed the healthy copy as `duplicate`. `TestUnsentEvidenceChangesNoAnswerSilently` found that a partial packet hid its late copy too.

**Cause.** A late site ranked before a shed one, and an outdated packet with its bound before a current one.

**Fix.** A shed site ranks first among the unheard, and the packet with more patients among the heard. A partial packet stands for the outstanding request to its copy.

**Cost.** Such a query waits, or gets 503.

**Tests.** `TestSiteStandsOnlyForWhatItCovers` and `TestLateCopyOfAnOutdatedPacketIsAwaited`.
