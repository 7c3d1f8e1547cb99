# Three answers had misleading caveats

- **Found by** a model tester, in questions 8, 18 and 45 of the [fourth board trial](../fourth-board-trial.md). The judgments are model-labelled.
- **How it showed.** A first-line answer missed sotorasib as its standard. An escalation did not say that letrozole needs ovarian suppression. Radium-223 joined a set without a word on bone metastases.
- **Cause.** A preferred use had no line, a therapy kept only its first objection, and radium-223 had a caution only for lymph node metastases.
- **Fix.** The warning says "for later lines", an objection to a drug follows one to every therapy, and radium-223 has a caution unless bone metastases are stated.
  Dropping the first warning failed, because a consultation broadens on it to show that therapy's figures.
- **Test.** `TestLaterLineStandardIsNamedAsSuchBeforeThoseLines`, `TestObjectionToADrugFollowsOneToEveryTherapy`, and the `mCRPC` line of `TestStatementsReachTheRules`.
