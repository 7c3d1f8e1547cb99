# Recent omitted saved answers

The `recovery` tester, a model, found that Recent omitted a query with the id `case-7:response`, because the suffix alone marked it as part of a consultation.
Such a query is now omitted only if the id's exact query is saved, with the same hospital and the matching profile. The store read for that runs in the background.

The manual also admitted that a crash loses the ids that are still in a coordinator's memory. A consultation, which is what the page submits, now writes its id while its further queries run, and waits up to 1 s for that before it responds.
After a crash before the response, the page repeats the request elsewhere. Concurrent consultations of one person share a write.

Cost: up to one register update for each consultation; its latency was not measured.

A single `POST /v1/queries`, which the terminal also uses, now waits for its entry too, for at most 1 s and half of its remaining time. That adds a read and a swap of one register to its latency.
Each coordinator allows 10 such waits a second after a burst of 150. Without that bound, the store would get three operations for each query at full load, in place of one.
The store cannot write two keys at once or scan its answers, and a log on the coordinator's disk would be lost with its machine and would let a slow disk delay answers.

Tests in `internal/coordinator/api`: `TestRecentTellsFurtherQueriesFromSimilarIDs`, `TestConsultationIsListedBeforeItsResponse`, `TestSingleQueryIsListedBeforeItsResponse`.

The open case, a crash above that rate, is `TestKnownIssueCrashUnderLoadOmitsRecentAnswer`.
