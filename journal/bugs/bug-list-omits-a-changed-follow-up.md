# The command line showed the follow-up of only one level

**Found by** a model tester.

**Symptom.** `query --file` printed "follow-up unchanged" for an answer by regimen, while its follow-up by class had a suggestion. Both exports gave the headline of a broader query's follow-up without that label.

**Cause.** The command read the follow-ups of the ids that the consultation shows. The API lists those of both levels.

**Fix.** `Consultation.ListFollowedIDs` has both levels of each profile. The cell says "broader profile".

**Test.** `TestBothLevelsOfEachProfileAreFollowed`, `TestSummaryLabelsTheFollowUpOfABroaderProfile`.
