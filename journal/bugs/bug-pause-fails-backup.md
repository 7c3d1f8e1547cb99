# A pause failed a concurrent backup

- **Found by** a model tester, in a stress run of pauses and backups.
- **How it showed.** `site backup` failed because `pause-pending` did not exist. Under `site refresh` the new import then had no backup.
- **Cause.** The backup listed `data_dir`, and opened the marker after all evidence files. The site removes it once the store has the pause.
- **Fix.** The backup copies the marker first, if it exists, and then the settings. The site changes them in the opposite order, so one of the two has the pause. Ignoring the late absence would have lost it.
- **Cost.** None.
- **Test.** `TestBackupKeepsAPauseWhoseMarkerIsRemovedDuringTheCopy`.
