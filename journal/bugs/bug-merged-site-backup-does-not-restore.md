# A backup of a site with merged ids did not restore after the upgrade

**Found by** a model tester. The preceding release imported a merge of ids, wrote a backup and withdrew patients. After the upgrade and a restore, the site demanded `--discard-guard-history`.
At 1,500 synthetic patients that happened to 3 of 8 sites with 40 merges and one withdrawal, and to 8 of 8 with three months of merges and splits and three withdrawals.

**Cause.** A restored site repeats the logged rebuilds, and must get the same decisions. [The guard by person](../guard-by-person.md) decides differently wherever the earlier guard had missed a conflict or seen a false one.

**Fix.** A log entry has `ComparesPersons`. An entry without it is repeated with the earlier guard, which `disclosure/link_walk.go` keeps for that alone, and with the present one if that fails, because a downgrade drops the field.
The order matters: the present guard can reach the same name with another stored history, and the next entry then need not repeat. The next build applies the links. All 16 sites now restore.

**Test.** `TestRebuildAfterMergesIsRepeatedByTheGuardOfItsRelease`. **Cost:** an unmarked entry that does not repeat takes one more build to fail.

**Not fixed:** the preceding release cannot always repeat a rebuild of this one. Making those with the earlier guard until `raise-version` would keep its leak. Such a site restores with this release.
