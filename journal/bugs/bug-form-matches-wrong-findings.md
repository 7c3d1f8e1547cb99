# The form matched a passenger, one gene twice, or a negative result

The `page` tester, a model, found three causes in the findings field.

- A reopened answer pinned all its context, so TP53 was matched before an ALK fusion after EGFR was removed. Context now stays pinned only if the automatic choice would have matched it, which shows that somebody chose otherwise.
- `EGFR mutation` and `EGFR L858R`, entered separately, took both Match slots, because the coordinator removes implied findings only within one text. The page now has it read a gene's findings together, and orders an implied one last. It stays listed, so it is matched again when the specific one is removed.
- An edit ended without a notice when its emptied input lost the focus, and the retyped finding lost its heading "Not detected". The item now shows that the next text replaces it, until that happens or the user cancels.

Cost: one more request for each gene with several findings, and one for each reopened finding at the first change. Time was not measured.

Tests: `internal/coordinator/web/findings_test.go`.
