# One site's failing disk made a consultation drop a criterion

**Found by** a model tester.

**Symptom.** The writes of the main holder failed. The consultation dropped `ecog`, blamed an upgrade, and suggested the therapy that is worse for that profile.

**Cause.** `unavailable` meant both a failing disk and evidence that needs an import.

**Fix.** From network version 5 the second has the reason `dimension_needs_import`, and only that allows the broadening. Answers of method 4 keep the earlier reading, so that saved consultations read the same.

**Test.** The table of levels in `internal/coordinator/consultation/levels_test.go`.
