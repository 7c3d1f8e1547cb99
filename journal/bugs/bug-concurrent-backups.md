# `store backup` reported a verified backup that did not restore

Found by the `store` tester, a model. When several nodes backed up into the same directory at once, 60 of 69 backups that exited with 0 mixed the files of several nodes.

Every process emptied and filled the same `DIRECTORY.partial`. The command then verified the node's checkpoint, and took the checksums from whatever the output held.

The partial directory now has the node's name, so one rename wins and the other commands fail. The command also decrypts each written file and compares it with the verified checkpoint. That reads the backup and the checkpoint once more; the time was not measured.

Tests: `TestConcurrentBackupsIntoOneDirectoryDoNotMix` and `TestBackupVerifiesTheWrittenFiles`.
