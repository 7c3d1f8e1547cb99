# The audit export by patient ended at a lost evidence version

**Found by** a model tester, after the manual's recovery with `--discard-guard-history`. The command exited with 1 at the first row of the lost version, for every patient and for good.

**Cause.** The filter recomputes each packet from its version, and returned any error of the file.

**Fix.** An absent or corrupt version gives one `gap` at the end, from its first packet to its last, and the export continues. A failed read is still an error.

**Test.** `TestPatientAuditContinuesAfterALostVersion`.
