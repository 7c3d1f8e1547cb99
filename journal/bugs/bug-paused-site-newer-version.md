# A paused site with a newer version had false bounds, went offline, or served the replaced version

**Found by** the `site`, `record`, `operator` and `followup` testers, models.

**Symptom.** After an import at a paused site, its 200 new patients were missing at coverage 1. After a withdrawal it was `offline` instead of `paused`. And
`site enable` first sent packets with patients whom an import had removed.

**Cause.** A paused site registers no new version, and the code had no state for one that holds a newer version than the registered one. It kept the old version
in memory, attached only if both were equal, and ended the pause as soon as the mode was saved.

**Fix.** A paused site holds its newest version and refuses from it. Only the registration of that version ends the pause.

For the bounds, three designs were weighed. Publishing the new catalog would disclose data that the officer has paused in order to review. Marking the catalog
as outdated would make every query of the network escalate while one hospital with a nightly import is paused. The site instead rebuilds the registered catalog,
compares each packet of the new version with it, and registers the largest excess, rounded up to a power of two. Coordinators add that number to each of its
bounds. It is 0 after a typical withdrawal. The cost is one more catalog build at a paused site for each new version, and escalations of rare profiles while the
excess is positive.

A coordinator of the previous release drops that number, so a site registers again at each new stream until it is stored.

[An import at a stopped site](bug-stopped-import-keeps-bounds.md) registers the same number.

**Test.** `TestPausedSiteRefusesAndBoundsItsNewestVersion` and `TestEnableServesNoReplacedVersion` in `internal/site`, and `TestBoundExcessRaisesEveryBound` in
`internal/coordinator/roster`.
