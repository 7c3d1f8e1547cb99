# A refresh logged the name of a compressed file

A model tester put `MRN773.gz` into a FHIR export. The refusal of `site refresh` named that file, and a file can be named after its patient.

**Cause.** The redaction knew only names with `.json`, which that refusal never has.

**Fix.** It removes every name before `is compressed`.

**Test.** `TestLoggedRefusalDoesNotNameACompressedFile`.
