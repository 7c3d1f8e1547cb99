# The listed evidence version fell

Found by the `record` tester, a model, after a fault run had shown it. An import added 3 patients and a withdrawal removed them, and answers listed the versions 1, 2, 1.

A packet named the version that first held it, and a profile can return to an earlier packet. That number is an input of the release id, so it stays. The reply now names the last version that changed any row or the floor, if that is later.
Between two such versions every sent packet stays with its profile. Naming the served version would also work, but an unchanged import would then change each packet's bytes. The cost is one field in the evidence file.

Test: `TestListedEvidenceVersionDoesNotFall`.

## It fell between two restores

The `site` tester, a model, saw this once in a random lifecycle across the upgrade. A file of af72ff6 records no last change, but a restore that repeated its rebuild recorded one. A later backup with the original file then listed a lower version.
A repeated rebuild of format 3 now records none either. Test: `TestRepeatedRebuildOfFormat3RecordsNoLastChange`.
With the tester's seed, the version fell for 43 profiles at that restore before the fix, and for none after it (one run each). It still fell for 9 while a downgraded site ran af72ff6.
