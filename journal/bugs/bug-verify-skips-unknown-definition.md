# `verify` succeeded under a definition that the auditor lacked

- **Found by** a model tester.
- **How it showed.** A packets document with altered standings and an invented digest in `rules_version` gave `not checked` and exit code 0.
- **Cause.** No site signs `rules_version`, and a missing definition counted as success.
- **Fix.** It is an error. The auditor supplies the files, or accepts the recorded standings by a flag. Recording the files in the document was rejected, because a forger would write them too. Method 5 now needs rules of version 14 or later. An answer that names an earlier release is still not checked, and the Python verifier has no clinical rules: a port needs the rules, the drug dictionary, the regimen lists and every note text.
- **Test.** `TestVerifyFailsUnderADefinitionThatTheAuditorLacks`.
