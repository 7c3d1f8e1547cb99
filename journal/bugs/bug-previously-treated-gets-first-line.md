# `previously treated` got a first-line regimen

- **Found by** a model tester, in the [fourth board trial](../fourth-board-trial.md). The judgment is model-labelled.
- **How it showed.** `previously treated lung adenocarcinoma` without a line or a drug got a set with a first-line regimen, on first-line results.
- **Cause.** The word selects no patients and names no failure, so nothing barred the regimen that had probably failed.
- **Fix.** An objection against every therapy asks for the line or the prior therapy.
- **Test.** The `previously treated lung adenocarcinoma` lines of `TestStatementsReachTheRules`.
