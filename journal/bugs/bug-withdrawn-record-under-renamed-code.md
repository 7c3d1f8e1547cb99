# A withdrawn patient returned unnoticed after a cancer code was renamed

**Found by** a model tester. An import stops if a new id has the distinctive record of a withdrawn patient. That record's fingerprint hashes the cancer code of its time, so after a renaming the import passed, and counted the patient.

**Fix.** A version maps every code that the site has had to its latest one, and the check also tries a record under its other codes. A code that the site last had before this fix is not in that map.

**Test.** `TestWithdrawnRecordIsFoundAfterACancerCodeIsRenamed`.
