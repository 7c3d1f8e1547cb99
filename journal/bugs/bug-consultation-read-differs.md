# A consultation was read again as an escalation

A model tester submitted `after: ADT` and got a taxane. The read of the same id, and Recent, escalated.

**Cause.** Normalization was not idempotent: a second pass added the prior therapy `endocrine`. The further queries were saved after that second pass, so the reader took them for another requester's.
A seeded test found a second case, a class beside one of its drugs.

**Fix.** The first pass now gives the names that a second would. A loop to a fixed point also worked, and was removed again, because it would hide the next such case from the test. The reader also normalizes both profiles if they differ, which covers the parts that earlier releases saved, and a regimen profile that is asked by class.

**Test.** `TestNormalizationIsIdempotent`, `TestReadOfAConsultationEqualsItsSubmission` and `TestPartsOfAProfileThatAnEarlierReleaseSavedAreFound`.

**Cost.** By class, `after: EGFR TKI` no longer lists itself as an unmatched prior therapy.
