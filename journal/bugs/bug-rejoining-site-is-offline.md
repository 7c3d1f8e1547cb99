# A site that rejoined was saved as offline

**Found by** a model tester.

**Symptom.** `site enable` followed `site leave` by over 3 s. For the 0.3 s until the site had attached, every query that needed it saved an escalation with the site `offline`.

**Cause.** The entry kept the site's state while it was not in the roster, so its 3 s to attach had already passed.

**Fix.** A site that the previous roster did not list is judged like a new one.

**Test.** `TestRejoiningSiteHasTimeToAttach` in `internal/coordinator/entry`.
