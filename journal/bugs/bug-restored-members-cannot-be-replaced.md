# Two removed members could not be replaced after a restore

**Found by** a model tester.

**How it showed.** The backups preceded two replacements. After the restore, `store set-members` refused each step toward the current nodes, and the store stayed on a bare majority.

**Cause.** One change replaces one node, and required every remaining member to be in the network file and running. The other removed member was neither.

**Fix.** A current member that the network file no longer lists may stay absent, if the listed remaining members are a majority. The new node recovers from those.

**Test.** `TestRemovedMembersAreReplacedInTurn`.

**Cost.** None.
