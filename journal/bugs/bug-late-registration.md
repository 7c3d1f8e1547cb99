# A late registration undid `site enable` or `site leave`

**Found by** the `protocol` tester, a model.

**Symptom.** A coordinator that was paused executed a site's old registration 15 s later. An enabled site was then listed in no answer, or one that had left was
missing for good.

**Cause.** Registrations were ordered only by incarnation and evidence version, and these commands raise neither. A site also skipped the registration if the
store already agreed with it, so nothing superseded a request that was still in flight.

**Fix.** Each request has a sequence number, and the roster refuses a lower one of the same incarnation. After a failed request the site registers again even if
nothing differs. A coordinator of the previous release ignores the number, so the protection is complete once all coordinators are upgraded.

**Test.** `TestLateRegistrationUndoesNoCommand` in `internal/site`.
