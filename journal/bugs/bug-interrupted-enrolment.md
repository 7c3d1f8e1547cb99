# An interrupted `site join` could not be repeated

**Found by** the `recovery` tester, a model.

**Symptom.** After a kill between the credentials and `node.toml`, the repeat said that the token was already used.

**Cause.** Only `node.toml`, which is written last, marked an enrolment.

**Fix.** If the token fails, `node.toml` is missing and the directory holds credentials of that node that are not revoked, the enrolment fetches the shared
files with those and completes. A kill before the credentials are stored still needs a new token.

**Test.** `TestInterruptedEnrolmentCanBeRepeatedUnlessRevoked` in `internal/identity/authority`.
