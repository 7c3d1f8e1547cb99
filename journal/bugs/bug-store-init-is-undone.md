# A restore waited because a node had forgotten its `store init`

**Found by** a model tester, in a random order of the operator's procedures.

**How it showed.** After a growth to five nodes, one node got a backup from before it, one kept its disk, and a later member got `store init`. The store then called that member empty, and waited until the command was repeated.

**Cause.** The member reached the restored node first, and followed its three members. A non-member dropped its initialization, so that a joining node's disk does not count as intact.

**Fix.** A disk without records drops it only when it first copies a log as a non-member.

**Test.** `TestInitializedNodeOutlastsTheMembersOfABackup`.
