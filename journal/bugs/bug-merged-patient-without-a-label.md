# A patient's merged rows became two patients

**Found by** the page tester, a model.

**Symptom.** With the diagnosis merged over two rows, and the name unmerged or under the heading `Pt name`, each row was asked alone, without the other's finding and failed therapy.

**Cause.** Only a merged label joined rows, and the copied cancer type passed the check for a row that continues a patient.

**Fix.** A row that shares a merged cancer type or identifier, and has no identifier of its own, refuses the list. Identifier columns count also if they are not read.

**Test.** `TestUnlabelledRowOfAMergedPatientIsRefused`.
