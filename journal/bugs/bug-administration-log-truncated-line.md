# A full disk corrupted a later entry of `administration.log`

**Found by** the `operator` tester of full disks, a model.

**Symptom.** The first command after space had returned was appended to half a line.

**Cause.** Nothing ended a line that a short write had left.

**Fix.** An entry starts on a new line. A command on a full disk still warns that it is not logged and succeeds, because a revocation must not depend on the
log.

**Test.** `TestEntryAfterATruncatedOneHasItsOwnLine` in `cmd/oncopool`.
