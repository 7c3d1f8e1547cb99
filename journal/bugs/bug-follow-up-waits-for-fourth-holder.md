# A follow-up that had gained figures waited for a week

**Found by** a model tester.

**Symptom.** An answer escalated with two packets. One of two absent holders returned, and new queries got a suggestion, but the follow-up stayed pending.

**Cause.** The wait of 20 s applied only if the first answer had lacked a coverage.

**Fix.** It applies whenever the first answer has no figures.

**Test.** `TestThirdHolderCompletesTheFollowUpWithoutTheFourth` in `internal/coordinator/followup`.
