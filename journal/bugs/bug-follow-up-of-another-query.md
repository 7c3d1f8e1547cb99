# A consultation showed the follow-up of another patient's query

**Found by** a model tester.

**Symptom.** A hospital had unrelated queries with the ids `board-17` and `board-17:c`. The first one's consultation and its row in Recent showed the second one's follow-up.

**Cause.** `ListStates` took every id of a derived form from the same hospital for a part of the consultation.

**Fix.** It asks the check that labels the parts, which also compares the profiles.

**Test.** `TestFollowUpOfAnUnrelatedQueryIsNotListed` in `internal/coordinator/followup`.
