# A restore ended the pause of a site whose history was in doubt

**Found by** a model tester. The store had gone back, and the site started on an empty disk and [paused](bug-both-copies-go-back.md). After `site restore`, or on a disk image, it answered again: 200 points under a limit of 100, with three withdrawn patients.

**Cause.** The backup was later than the store's copy, so its settings had the higher revision and replaced the paused ones. The check read the restore id of the replaced settings, which was current.

**Fix.** The check uses the lower restore id of the store's copy and the merged settings. Letting the store's copy win instead would drop the denials and limits that only the backup has.

**Test.** `TestLaterDiskDoesNotEndTheDoubtOfAnEmptyOne`.
