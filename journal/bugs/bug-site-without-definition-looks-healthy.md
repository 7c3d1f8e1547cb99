# A site that lacked part of the definition looked healthy

**Found by** model testers.

- A site that could not rebuild was missing from every answer, while `/readyz` and `status --check` passed. It now fails readiness and reports `lacks definition` (`TestSiteWithoutTheActiveDefinitionIsNotReady`).
- A stored cancer code without a successor, as after the revert of a renaming, left its patients out of the type that replaced it. The site abstained and counted as heard, so answers had a wrong leader at full coverage.
  Such a code is now a changed term: the site counts as missing, with a raised bound, until it imports (`TestRenamedCancerCodeLeavesPacketsPaid`).
- Without the store, the officer's page showed 0 withdrawals, a floor of 0 and nobody denied. It now shows them as unknown (`TestPageShowsUnreadSettingsAsUnknown`).
- A read of a growing log could report a damaged end. Three further reads now have to confirm it (`TestFrameThatIsBeingWrittenIsNoDamage`).
