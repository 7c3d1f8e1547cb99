# `site backup` replaced a good backup with one of an outdated disk

Found by the `site` tester, a model. After a disk rollback, a scheduled `site backup FILE` exited with 0 and overwrote the only file that had the guard's history.

The command checked only that the newest version on disk was readable.

It now also requires that version to descend from the published one. A stopped site's copy of the settings rolls back with its disk, so the command compares the disk with the backup that it would replace, too.
That reads two small entries of the file; the cost was not measured.

Test: `TestBackupRefusesAnOutdatedDisk`.

## An import between a restore and the first start

**Found by** the `site` tester, a model. After a backup, a withdrawal and the loss of the disk, `site restore`, `site import` and `site backup` all exited with 0 at the stopped site. Neither the disk nor the replaced backup ever served. af72ff6 has it too.

**Cause.** Only a running site repeats logged rebuilds. Both commands compared the disk with its restored copy of the settings, so the import took the number of the published rebuild.

**Fix.** Unless a running site has read the settings, both commands read them from the store. The import refuses a disk that is behind. It still works without the store, but a backup then replaces no file with that unpublished version.
Two options were rejected without a trial: refusing every import after a restore also refuses a current backup, and letting the site go back across the import would serve patients whom that import removed.

**Cost.** One more connection and read for an import at a stopped site, or their timeouts. Without the store, the backup of such an import needs a new file name.
Of 96 imports and backups at running, stopped, restored and disconnected sites in each mode, only 6 such backups changed their exit code.

**Test.** `TestImportBeforeTheFirstStartOfARestoredSiteKeepsItsBackup`.
