# The manual's steps after a restore named a node that no longer exists

**Found by** a model tester, as a lead.

**How it showed.** Since the backups, `store-3` had replaced a member, and `store-4` had replaced `store-3`. The manual said to repeat each `store set-members`. The first failed, and advised adding `store-3` again.

**Cause.** The manual and the message. The store needs no intermediate member: one change goes straight to `store-4`.

**Fix.** Both say to name the successor.

**Test.** `TestRestoredStoreSkipsAMemberThatWasReplacedSince`.
