# `adjuvant` extended to every drug of a prior therapy's text

- **Found by** a model tester, in the [fourth board trial](../fourth-board-trial.md). No release has the bug.
- **How it showed.** `adjuvant FOLFOX; FOLFIRI` as one prior therapy of the API or the command, and `adjuvant FOLFOX / first-line FOLFIRI` in any input, gave `adjuvant irinotecan`.
  The failed regimen was compared, the answer could escalate because it led, and no `after` was proposed.
- **Cause.** A setting applied to its whole phase, and only `then`, `followed by` and arrows ended a phase.
- **Fix.** A phase with a setting is split at a list separator, and before an item that states a setting of advanced disease, if both sides name drugs. `adjuvant and first-line FOLFOX` has failed.
- **Test.** `TestSettingDoesNotExtendToALaterTherapyOfTheSameText`.
- **Cost.** In `adjuvant cisplatin, vinorelbine`, vinorelbine counts as failed, as it does in a board list's cell.
