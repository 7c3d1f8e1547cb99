# The authority stayed broken after one error

Model testers injected one failed `open` and one failed `fsync`. The authority then refused every enrolment until its restart, and a repeated `add-sites` exited with 0 and left no token. Following the restore steps also reverted the regimen lists.

**Cause.** A validation's error was reused while the files were unchanged. `AddSites` deleted the token files after any error, also once the registry had their hashes. The steps did not name `regimens.toml`.

**Fix.** Only a success is reused. The files stay once the registry's write has begun, since a repeat replaces void ones. The steps name all four definition files.

**Test.** `TestFailedValidationIsRepeated`, and the end of `TestCommandThatDoesNotFitOnTheDiskChangesNoFile`, whose write fails before the rename.
