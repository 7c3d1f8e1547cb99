# A site overspent after both its disk and the store had gone back

**Found by** a model tester: 200 points under a limit of 100, and a lost withdrawal. The fault model had called that undecidable, but the site had both facts at hand.

**Fix.** The settings hold the last restore of the store that the site has written back after. If the store has a later one, and the disk is restored or older than the store, the site starts paused.
It says what to repeat, and refuses `site enable` until the officer has set a limit. The registration's own restore id would not do: a relay confirms it before the site has written its budget back.

A rollback of the store that nothing detects, and a disk image that is no earlier than the store's copy, needed [a further fix](bug-image-with-equal-revision.md).

**Test.** `TestSiteStartsPausedOnlyIfItsDiskAndTheStoreWentBack`.

## A pause in two old directories

A pause without the store was lost if `data_dir` and `credentials_dir` both went back. The witness file now holds a count that rises at each start and each hour, first there and then in the store.
If both directories are behind, and the last process did not return its block, the site starts paused. A copy from the same run and hour still equals a crash.

**Test.** `TestPauseWithoutTheStoreSurvivesOldCopiesOfBothDirectories`. **Cost:** one write of the settings and four syncs after each start and each hour.

## A resumed snapshot

On detecting a resume, the ledger counted the original's reservation and forgot what the resumed copy had spent meanwhile. It now counts both (`TestDetectedResumeCountsTheSpendingOfBothCopies`).
A resume before the original's next swap [remains undetectable](bug-site-open-issues.md).
