# A long rebuild log made a backup useless

The manual admitted it. The [log](../rebuild-log.md) had one register of 1 MB, which the allowed 100,000 withdrawals nearly fill. It then dropped its oldest entries, and a backup from before them no longer restored the site.

**Fix.** The dropped entries move to up to 15 further registers, which the site writes first. Each is a complete log of its own, so an interrupted save leaves duplicates and no damage.
By the entries' sizes, that holds all withdrawals and the limit of 65,536 versions. The first register is as before, so the earlier release still reads it, and its coordinators' refusal of the others blocks nothing.

**Cost.** None below 1 MB. Above it, each rebuild reads the further registers and writes the last one; that was not measured.

**Test.** `TestBackupRestoresAfterTheRebuildLogOutgrowsOneRegister`.

## Large definitions displaced the entries

**Found by** the `site` tester, a model. With an alias file of 534 KB compressed, a backup did not restore after 16 changes of the definition, or after one under coordinators of af72ff6. That release restores both: the bug came with [the files in the log](bug-store-restore-breaks-site-backup.md).

**Cause.** A definition above half a page takes a page of its own. Beyond the last page, or the only one that those coordinators accept, the entries were dropped with the files, and nothing said so.

**Fix.** A log that does not fit first omits the files of stored definitions, and merges its pages. `site status` and the site's log name the backups that rely on the store's copy or have lost an entry.

**Cost.** Those backups can fail after a restore of the store, as in af72ff6. The site does not know which backups exist, so the warning lasts until the next import.

**Tests.** `TestBackupRestoresAfterLargeDefinitionsOverflowTheLog` and `TestFullLogKeepsOwnFilesAndNamesTheBackupsThatItDrops`.
