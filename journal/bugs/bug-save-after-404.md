# A paused or starved entry saved an id after its 404

**Found by** a model tester.

**How it showed.** Behind a forwarding coordinator, a client got 503, then 404, and later 200 for one id: 108 of 1,600 ids with pauses and brief packet loss, and 249 of 463 with a starved entry.

**Cause.** Two faults. The request's timeout was passed on as an age, which four functions each subtracted from a later reading of the clock, so any wait between them extended it. And only a context's timer ended the store's write. After a pause the write's goroutines could run before that timer, and outbid the reader's fence.

**Fix.** The frame's start time becomes one `time.Time`, and one context carries the deadline to the write. The store client compares it with the clock before every request of an operation. An accept that is delayed after that check has its promises from before the deadline, so the fence is above it.

**Test.** `TestWriteDoesNotOutbidAFenceAfterItsDeadline`, `TestNoDelayAtTheEntryMovesTheDeadline`, and in the simulation `TestWriteAfterItsDeadlineOutbidsAFence`. The testers' cases then gave 0 of 800 and 0 of 453.

**Cost.** One or two clock readings for each request to the store.
