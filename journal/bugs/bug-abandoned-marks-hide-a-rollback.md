# The marks of an abandoned disk hid a later rollback from the store nodes

**Found by** `TestHigherMarksOfAnAbandonedMemberHideNoLaterRollback`, written to check another change.

**How it showed.** A node returned from a lost history whose incarnations were near 3,074, and the store, near 1,025, reported the loss. After a second rollback of four disks, a cold start reported nothing, although the fifth disk showed it.
Only a coordinator or the authority that remembered a later write could have suspended the API.

**Cause.** A cold start does not report marks at or below those of the latest report. That report held the marks of a history that was never merged, so the store's own stayed below them.

**Fix.** A reported mark covers only marks of its own session.

**Cost.** None was measured. The rule can only add reports.
