# A patient had one identity per id

Found by the `site` and `followup` testers, both models. After a FHIR merge or a change of id, `site withdraw` of the old id exited with 0 and excluded nobody, two packets differed by one patient,
and `site audit --patient` listed only some releases. A withdrawn patient returned after a therapy was renamed, as a copy under a respelled id, and after a merge and the loss of the disk.
After the recovery from a corrupt evidence file, every withdrawal of an absent id failed on that file.

A patient was the keyed hash of their current id. An import used a merge only for earlier withdrawals and then forgot it, and kept the added id only on disk.
A withdrawn record's signature had the therapy's first name if a rebuild computed it, and the current name in an import. It was missing if the patient had left the evidence before the withdrawal.

An evidence version now holds aliases, so a patient keeps their first pseudonym, index and packets. A stated link makes an alias, and so does a record that was unique and moves to one new id. The store gets every id of a withdrawn patient.
An alias for a common record would withdraw, and list in the audit, some other patient. There, and where two known patients merge, the guard adds a copy of each current release under the new index, which can only omit more.
Superseded releases are stored as sums, so they cannot be renumbered. A withdrawal of such an id looks up the last record in the earlier versions, and exits with 1 if another id gained it. The next import repeats that search, which also covers the withdrawals of earlier releases.

Signatures keep their hashes. New ones use a therapy's first name, and a candidate is hashed under both. In the import that drops a withdrawn id, the only patient with half of its signature also stops the import,
because the record may be corrected or read differently at the same time. Applying that rule to every import would stop too many.

An import refuses to run beside a site process of an earlier release, which would take the new file for a corrupt one.

The cost is evidence format 4, and one more hash of each id per import. An import that both removes and adds patients also computes every signature.

Tests: `identity_test.go` in `internal/site` and in `internal/site/disclosure`.
`TestOperationsInAnyOrderKeepThePromises` mixes imports, merges, new ids, withdrawals, pauses, definitions, floors, kills and restores, and checks each packet against its own model. It passed 60 seeds, and fails its four default seeds on the earlier release.
