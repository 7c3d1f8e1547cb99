# A board list by drug class dropped ECOG 2

- **Found by** a model tester, in the [fourth board trial](../fourth-board-trial.md). The release has the bug.
- **How it showed.** With `--therapy-level class`, a row of pancreatic cancer with ECOG 2 got `platinum` and `fluoropyrimidine`, the classes of FOLFIRINOX, without a caution.
- **Cause.** Such a list does not match the status, and kept only ECOG 3 and 4 as a qualifier. No rule for ECOG 2 could apply.
- **Fix.** The status becomes a qualifier, as it does beside `after` and in broadening. That row now says that the patient cannot have FOLFIRINOX.
  The classes were still suggested, until [a later fix](bug-class-suggested-on-barred-regimen.md).
- **Test.** `TestPoorPerformanceStatusIsKeptAsAQualifier`, which had expected the loss.
