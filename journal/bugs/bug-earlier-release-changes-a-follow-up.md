# During the upgrade, a follow-up asked for another patient

**Found by** a model tester.

**Symptom.** An upgraded coordinator saved an answer for a patient with `adjuvant carboplatin`. In 11 of 12 follow-ups, a coordinator of the earlier release asked for one in whom platinum had failed, and suggested a worse therapy.

**Cause.** A worker normalizes the saved profile again, and the earlier release reads the new canonical names of prior therapies otherwise.

**Fix.** If a prior therapy is not one of the network's therapies, the opening event has a form that the earlier release takes for the close of an unknown id. It still reports the follow-up's state.
Upgraded coordinators check each other with a new call, so they take the shards of the others too. A second log would have doubled the reads of the store, and the earlier release takes any new kind of event for an opening.

**Cost.** After every coordinator has gone back to the earlier release, such a follow-up stays pending until the next upgrade or its expiry. A [later request](bug-earlier-release-opens-a-follow-up.md) needed a second fix.

**Test.** `TestEarlierReleaseSeesNoFollowUpWhoseProfileItWouldMisread`. With both releases as real processes, none of 12 follow-ups differs.
