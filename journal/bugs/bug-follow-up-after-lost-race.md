# A follow-up stayed pending after a lost race for its id

**Found by** a model tester.

**Symptom.** Two clinicians submitted one id, and the one with `follow_up` lost. A later request by the winner was never attempted.

**Cause.** The loser's event opened a task, which ended without a grant. The shard then knew the id, and ignored further events.

**Fix.** A shard remembers events, not ids.

**Test.** `TestFollowUpAfterALostRaceForTheIDCompletes` in `internal/coordinator/followup`.
