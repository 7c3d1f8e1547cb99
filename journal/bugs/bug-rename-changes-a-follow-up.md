# A renamed therapy made a follow-up `changed`

**Found by** a model tester.

**Symptom.** `network define` renamed the suggested therapy while a follow-up was pending. The follow-up said that the result had changed, although it suggested the same therapy.

**Cause.** It compared the names of the two leading sets.

**Fix.** It compares their first names, which the active definition has. An intermediate name of a therapy that was renamed twice is unknown, and still counts as a change.

**Test.** `TestRenamedTherapyIsNoChange`.
