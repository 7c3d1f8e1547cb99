# `verify` succeeded under a definition that the auditor lacked

- **Found by** a model tester.
- **How it showed.** A packets document with altered standings and an invented digest in `rules_version` gave `not checked` and exit code 0.
- **Cause.** No site signs `rules_version`, and a missing definition counted as success.
- **Fix.** The auditor can name the network's files, and an answer with another digest is then an error. Recording the files in the document was rejected, because a forger would write them too. Method 5 now needs rules of version 14 or later. An answer that names an earlier release is still not checked. The Python verifier [got the clinical rules later](bug-python-verifier-skips-standings.md).
- **Undone.** The first fix also failed without any files. An honest answer of a network with its own therapies then failed the documented offline command, and every answer failed after a change of definition.
  That broke the promise that the two documents suffice, and stopped no forger, who can name an earlier release. Without files the result is `not checked` again.
- **Test.** `TestVerifyFailsUnderAnotherDefinitionThanTheAuditorsFiles`.
