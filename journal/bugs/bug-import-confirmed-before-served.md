# An import exited with 0 while the site still counted removed patients

**Found by** a recorded fault run, and shown again by a model tester. The running site could not reach the store, and the command could a moment later. It raised the bounds as for a stopped site, and succeeded.

**Fix.** Raised bounds suffice only if the site is not running. Otherwise the command asks the site again, and fails unless it publishes.

**Test.** `TestImportFailsWhileARunningSiteServesTheEarlierVersion`.
