# A brief or lossy path failure saves escalations despite the witnesses

**Found by** the tester of network paths, a model.

**Symptom.** Five regions had round trips of at most 40 ms, and only the path between one and its backup region was faulty. With 40% loss for 20 s, 6 of 525 single
requests were saved as `insufficient_evidence`, with healthy sites `late`. Five cuts of 2 s gave 7 of 819, on an overloaded machine. A second run with loss gave 5 of 1,232. No Go client call got one. The same faults on the path to another
region gave none.

**Cause.** The entry asked whether the region was heard at the moment of closing, not whether it had been during the query. One response of one relay just before the
deadline canceled the witnesses' reports, while the sites' replies were still in TCP's retransmission backoff. The standby, behind the same path, reported a timeout,
so the sites were `late` and not shed. Sporadic responses also stopped the calls to witnesses.

**Fix.** A query remembers each region that was running in its first second, by a witness or by a response. A site with a stream to such a region is late only if a relay of that
region reports the timeout. The tester's losses and cuts then gave no escalation in 3,040 calls and requests, 35 requests with 503, and no failed call.

**Tests.** `TestBriefPathFailureSavesNoEscalation` and `TestLossyPathSavesNoEscalation` in `internal/coordinator`.
