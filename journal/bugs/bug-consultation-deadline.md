# Consultations missed 3 s, and the loser of a race took the derived ids

**Found by** the `answer`, `clients`, `record` and `recovery` testers, models.

**Symptom.** With one slow site a broadened consultation took over 4 s. When two hospitals raced on one id, the winner's consultation stayed incomplete.

**Cause.** The parts ran in sequence with 2 s each, under a limit of 7 s. The other endpoints were saved before the exact query was.

**Fix.** All parts share 3 s from the request's arrival, and the response is marked incomplete if one is left. A part with under 1.5 s for its gather counts a
silent site as shed, so that a late start saves no escalation. The other endpoints still gather beside the exact query, but save only after it. That adds one
write to the store to a consultation's latency.

**Test.** `internal/coordinator/api/consultations_test.go`, and `TestShortenedPartOfAConsultationSavesNoEscalation` in `internal/coordinator`.
