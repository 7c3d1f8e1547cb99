# An incomplete FHIR export or prefetch was accepted

The `imports` and `clients` testers, both models, found it. Without its Patients, or with `SUBSETTED` ones, an export had no deaths. Without the
Encounters of its manifest, only the dead had an outcome. CDS Hooks accepted the last page of a search, and another patient's creatinine.

**Cause.** Each check covered only the resource types that become records, and a missing Patient was replaced by an empty, living one.

**Fix.** The checks cover every type that is read, Bundles, `previous` links, and manifests with pages, deletions, `_elements` or files without a type
or count. A patient without a Patient resource keeps responses, but has no landmark outcome. Without any Encounter, `alive_12m` is withheld from 20
courses with too little follow-up. The prefetch is checked for the subject of every resource.

**Test.** `TestIncompleteOrCollidingExportIsRefused`, `TestPatientWithoutAResourceIsNotPresumedAlive` and
`TestUnusedObservationOfAnotherPatientIsRefused`.
