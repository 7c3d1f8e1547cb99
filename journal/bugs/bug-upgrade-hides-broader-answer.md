# An upgrade hid the broader answer of a saved consultation

A model tester asked a list of 140 synthetic patients with the previous release, upgraded, and read each consultation again. Two had lost their broader suggestion, and said that a broader query "was not asked".

**Cause.** A read derives the steps from today's rules, and ended at the first one without a saved answer. `one_finding` now can precede `any_history`, and `other_finding` is new, so the previous release had not asked them.

**Fix.** If the exact answer precedes method 5, a read passes over these two steps when they have no answer.

**Limit.** A read still applies today's clinical rules to the choice among saved answers. One of the 140 now shows its broader answer by regimen instead of by class, and a step that the rules have dropped, such as a precursor as the parent type, is not listed.
Each saved answer remains under its own id.
With all sites heard, the only change in the choice of the level is that a class is withheld if most of its courses are barred. That is the probable cause, but the case was not kept, and 592 other synthetic consultations all read as before.
Restoring the earlier choice for method 4 would also restore that wrong suggestion in a network that has not raised its version. `TestKnownIssueEarlierConsultationLosesItsSuggestionByClass` shows the change.

**Test.** `TestConsultationOfAnEarlierReleaseKeepsItsBroaderAnswer`.

**Cost.** Such a read takes up to two more steps that find nothing.
