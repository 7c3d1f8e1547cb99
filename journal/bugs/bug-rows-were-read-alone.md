# Rows were read without the patient's other rows

Two model testers found it, with 40 patients each. With a last contact per line, `alive_12m` of line 1 had only the deaths: 0 of 10, not 30 of 40. A drug of the same stated
line was a next treatment, and a stated line 2 with a sibling histology was none. A cBioPortal sample's stage II held for a second regimen. A refusal for too many
unresolved terms named one that counts toward no limit.

**Cause.** A row's own contact preceded the patient's. The derivation read a higher stated line, but not an equal one, and grouped rows by type alone. The stage was cleared before the sample filled it.

**Fix.** The latest contact holds for all rows. An equal stated line without a progression is the same line, unless it is only a default. Consecutive stated lines in one organ are
one cancer. The stage is checked after each source, and the refusal counts only occurrences that affect a patient.

**Test.** `TestRowIsReadWithThePatientsOtherRows`, `TestEarlyStageOfASampleHoldsOnlyForTheFirstRegimen` and `TestRefusalNamesATermThatCountsTowardItsLimit`.
