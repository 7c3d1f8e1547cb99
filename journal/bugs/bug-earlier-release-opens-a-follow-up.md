# The earlier release still opened a follow-up that it misread

**Found by** a model tester.

**Symptom.** During the upgrade, an upgraded coordinator saved an answer for `adjuvant carboplatin` without `follow_up`. A repeat with `follow_up` reached the earlier release. 11 of 12 further answers were for a patient in whom platinum had failed.

**Cause.** [The first fix](bug-earlier-release-changes-a-follow-up.md) hides only an opening that an upgraded coordinator writes.

**Fix.** Until `raise-version`, such an answer is saved with an `ended` entry that only the earlier release honors. An upgraded coordinator completes the follow-up. A close event would not do, because a worker's incremental scans miss one that is over two minutes old.

**Cost.** The earlier release reports such a follow-up as `expired`, without a message, until it is complete.

**Test.** `TestUnrequestedFollowUpEndsOnlyForTheEarlierRelease` in `internal/coordinator/followup`.
