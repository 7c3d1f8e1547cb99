# The outage of one of two regions failed the calls of the other for 3 s

**Found by** a run of the Go client under single faults, by a model.

**Symptom.** With one of two regions paused or cut off for 8 s, 106 to 110 of about 1,000 calls failed, all in the first 3 s. With four regions none did.

**Cause.** Exactly half of the relays were silent, which counted as the entry's own interruption. That rule was meant for the side without the store.

**Fix.** The rule no longer applies while the sites of some region mostly reply. The side without the store now notices that by [its slow read of the
roster](bug-coordinators-cut-off-together.md). The test of the earlier rule had kept the store reachable, and so modelled the wrong side; it now cuts off the
store too.

**Test.** `TestOutageOfOneOfTwoRegionsFailsNoQueryInTheOther` and `TestShortEvenSplitSavesNoEscalationOnTheSideWithoutTheStore` in `internal/coordinator`.
