# An import exited with 0 after a failed upload of its catalog

**Found by** a model tester, whose proxy failed during the upload. The command succeeded, and 32 later answers counted the removed patients.

**Cause.** After a failed publication, the import asks whether the published version already has its content. It read that version from the settings, which name a version before its upload. They are an upper bound, and it needed a lower one.

**Fix.** The site writes the number to `registered.cbor` after it has registered and switched. Without that file, an import is confirmed only if it reaches the store.

**Test.** `TestImportIsNotConfirmedAfterAFailedRegistration`. The tester's case now exits with 1.
