# A follow-up was spent without further evidence, and reported a return

**Found by** a model tester.

**Symptom.** The awaited site left the network, or returned and refused. The only follow-up was saved with the message that missing sites had returned.

**Cause.** `judgeCandidate` counted every site as returned that was no longer missing.

**Fix.** One comparison of the two answers sorts the sites into returned, absent, departed and lost. The verdict and the message both read it. A refusing site keeps the follow-up pending, and the departure of all awaited sites ends it as `expired`.

**Test.** `TestSiteThatReturnsAndRefusesDoesNotSpendTheFollowUp` and `TestFollowUpEndsWhenItsSitesHaveLeft` in `internal/coordinator/followup`.
