# An import on an empty disk was confirmed, and then undone

- **Found by** a model tester. The refresh timer fired at a stopped site between the loss of `data_dir` and its restore. It exited with 0 and wrote a useless newest backup. After the restore, the patients whom it had removed counted.
  A restore also undid an import at a stopped site that had never been enabled, or that had lost `settings.cbor` and could not reach the store.
- **Cause.** An import without a head was taken for a first one, and did not read the store. And an import told the store only if a version had been published.
- **Fix.** Every import that no running site covers reads the store, and tells it of the import if it has settings of the site, or the disk records a registration.
- **Cost.** A first import waits up to 10 s for coordinators that do not respond.
- **Not covered.** An empty disk without the store equals a new site's, and a first import must work without the store.
- **Tests.** `TestImportOnAnEmptyDiskIsComparedWithTheStore`, `TestRestoreDoesNotUndoAnImportBeforeTheFirstEnable`, `TestImportWithoutSettingsOrStoreIsNotConfirmed`.
