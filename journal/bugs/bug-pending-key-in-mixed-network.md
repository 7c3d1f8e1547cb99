# `add-coordinator` during an upgrade wrote a key that the earlier release refuses

**Found by** the `manual` tester, a model. Before `raise-version`, the new `pending` key made `store backup` fail on nodes of the earlier release, and an authority that went back withheld the shared files.

**Cause.** The key was written at any network version. Running nodes skip unknown keys, but the store's commands and a site's rebuild read the node's copy strictly.

**Fix.** The key is written from network version 3, and those readers now skip unknown keys too. Until then a coordinator counts from its `add-coordinator`, as in the earlier release.

**Test.** `TestCoordinatorIsPendingUntilItEnrols`.
