# A long rebuild log made a backup useless

The manual admitted it. The [log](rebuild-log.md) had one register of 1 MB, which the allowed 100,000 withdrawals nearly fill. It then dropped its oldest entries, and a backup from before them no longer restored the site.

**Fix.** The dropped entries move to up to 15 further registers, which the site writes first. Each is a complete log of its own, so an interrupted save leaves duplicates and no damage.
By the entries' sizes, that holds all withdrawals and the limit of 65,536 versions. The first register is as before, so the earlier release still reads it, and its coordinators' refusal of the others blocks nothing.

**Cost.** None below 1 MB. Above it, each rebuild reads the further registers and writes the last one; that was not measured.

**Test.** `TestBackupRestoresAfterTheRebuildLogOutgrowsOneRegister`.
