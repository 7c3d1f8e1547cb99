# Sites were saved as late although a working stream was never asked

**Found by** a model tester.

**Symptom.** The links between a region's sites and its coordinators dropped packets. The streams to the backup region worked, and 39 of 39 queries escalated.

**Cause.** The routes ignored unresponsive streams, and a third stream was asked only with spare credit and replies from half of the sites.

**Fix.** Routes prefer working streams. A waiting query asks every working stream once one that it has asked is silent, without a budget, and the site counts as shed until it has.

**Test.** `TestSiteIsAskedOnItsOnlyWorkingStream` and `TestLinkSchedules` in `internal/testbed/simulation`.
