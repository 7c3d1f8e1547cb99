# A store restore dropped a paused site's raised bounds

**Found by** the tester of the manual, a model. After a store backup, a site paused and imported 400 patients with a rare profile. After the restore, that profile got a suggestion at coverage 1 without them, in place of an escalation.

**Cause.** A restored registration counts again once the site attaches with its evidence version. A paused import changes the bound excess and not that version, so the attach confirmed the backup's excess of 0.
Only the site's next reconciliation, up to 90 s later, would correct it. A site that needs an import under a changed definition has such an excess too.

**Fix.** The attach request carries the excess, and the write that confirms the registration raises it. A site also registers again at once if the stored excess or pause differs from its own.
That step alone would have left the wrong bound in effect between the two writes.

**Cost.** Two optional fields in the attach request, which the earlier release ignores.

**Test.** `TestRestoredStoreConfirmsNoBoundsFromBeforeAPausedImport`.
