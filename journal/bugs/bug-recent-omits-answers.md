# Recent omitted saved answers

The `recovery` tester, a model, found that Recent omitted a query with the id `case-7:response`, because the suffix alone marked it as part of a consultation.
Such a query is now omitted only if the id's exact query is saved, with the same hospital and the matching profile. The store read for that runs in the background.

The manual also admitted that a crash loses the ids that are still in a coordinator's memory. A consultation, which is what the page submits, now writes its id while its further queries run, and waits up to 1 s for that before it responds.
After a crash before the response, the page repeats the request elsewhere. Concurrent consultations of one person share a write.

Cost: up to one register update for each consultation; its latency was not measured.

Tests in `internal/coordinator/api`: `TestRecentTellsFurtherQueriesFromSimilarIDs`, `TestConsultationIsListedBeforeItsResponse`.

A single `POST /v1/queries` still lost its entry in a crash before the background write.

**Tried and undone.** In f830bc7 a single query waited up to 1 s for its entry, at most 10 times a second at each coordinator. The `store` tester, a model, then sent one requester's queries to 6 coordinators, with 80 ms between regions.
Their swaps of the one register preempted each other: the median rose from 0.18 s to 1.18 s at 10 queries a second, and the waits ended by timeout, without the entry. Without contention, a coordinator 160 ms from the store took 0.83 s in place of 0.34 s.
So a timeout short enough for the latency targets would end before a distant write does. `TestSingleQueryDoesNotWaitForItsRecentEntry` guards against the wait.
A log on the coordinator's disk would be lost with its machine, and would let a slow disk delay answers.

**Fix.** The entry needs no consensus, since nobody else writes its name: a hash of the requester, the inverted time and the id. The accept of the answer carries that name, and each node that votes stores an empty record
under it before the same fsync. So the majority that holds the answer holds the entry, and recoveries and backups copy it like any record. Recent merges a majority's first 60 names with the register, which still orders repeats and holds earlier answers.
An entry whose answer was not saved is hidden on reading. Nodes of the earlier release cannot list names, so this starts at network version 3.

Cost: no request, round trip or fsync, but one more record for each listed answer, for good.

Tests: `TestCrashOmitsNoRecentAnswer`, `TestSingleQueryIsListedByItsOwnWrite`, `TestOnlyANewAnswerStoresItsIndexName` and `TestIndexEntryTakesNoRoundTripAndSurvivesItsDisks`.
