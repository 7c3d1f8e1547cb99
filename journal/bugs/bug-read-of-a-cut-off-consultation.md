# A consultation that the daily limit had cut off lost its mark when it was read again (partly open)

**Found by** a model tester.

**Symptom.** The read had the note that a broader query "was not asked", but no **Incomplete**, so `get --all --therapy-csv` had an empty `error`.

**Cause.** A consultation has no record of its own, and a refusal saves nothing.

**Fix.** A saved query by class, or a saved step, shows that the request broadened. A read that then lacks a step is marked.

**What stays.** A consultation by class that was cut off at its first step leaves the records of a query without broadening. Marking both would put an error on every plain escalation.
Saved endpoints do not tell them apart, because a query can ask for those alone. A flag in the exact query's record would change a stored format. The note remains.

**Test.** `TestReadOfACutOffConsultationIsMarked`; `TestKnownIssueConsultationCutOffAtItsFirstStepIsReadUnmarked`.
