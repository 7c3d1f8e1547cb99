# A power loss dropped a pause, and a stale marker undid an enable

**Found by** a model tester. On ext4 without a journal, the site synced the directories of its pause markers and not the files, so fsck removed them. And after a failed removal of a marker, `site enable` exited with 0 and the next start was paused.

**Fix.** `durable.CreateMarker` syncs the file too. `site enable` removes the markers and syncs that before it changes the settings, and fails otherwise.
A marker or witness that cannot be examined is now an error that the site repeats or exits on; it used to count as present or absent.

**Test.** `TestFailedFileOperationAndPowerLoss`, whose power loss drops every file without a sync.
