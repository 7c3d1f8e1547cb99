# A disk error during an import ended the site's service

**Found by** a model tester. The device failed as the import synced the rename of `head.cbor`. The running site read the new head from the page cache and recorded it in the store as published.
After the repair the disk had the earlier head, and the site refused it, a new import and its backup.

**Fix.** Before the store names a version, the site writes the head again and syncs it; a second fsync alone can succeed without writing. An import whose last sync fails puts the earlier head back, under a lock that the site's write takes too.
A failed write of the local settings is repeated even if the page cache shows them.

**Test.** `TestFailedFileOperationAndPowerLoss`. **Cost:** two more syncs for each new version.
