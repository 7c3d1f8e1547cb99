# Adding coordinators made the running ones unready

**Found by** the `operator` tester, a model.

**Symptom.** After `network add-coordinator` for more coordinators than were running, every `/readyz` failed until the new ones had started.

**Cause.** The network file lists a coordinator up to 7 days before it enrols, and an entry counted each listed one when it tested for a partition.

**Fix.** The authority marks a listed coordinator as `pending` and removes the mark at its enrolment. Entries count only the others. The previous release skips
the key.

**Test.** `TestPendingCoordinatorsAreNoPartition` in `internal/coordinator`, and `TestCoordinatorIsPendingUntilItEnrols` in `internal/identity/authority`.
