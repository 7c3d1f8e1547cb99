# A duplicate that had replied kept follow-ups pending

**Found by** a model tester, in the review of the [previous fix](bug-duplicate-outage-loses-follow-up.md). No release had it.

**Symptom.** Two near copies were online, and each had some patients of the profile that the other lacked. Without any fault the follow-up was `pending` for seven days.
If a third site was paused and enabled, its follow-up stayed `pending` too, where the release saved it.

**Cause.** Every duplicate with uncovered patients counted as a site that can return. For the same reason a stopped near copy that returned as a duplicate did not count as returned.

**Fix.** The gather marks the duplicates that it heard, and a record of method 5 stores them in its list of sites from which a further request gains nothing. No document changes.
A record of method 4 cannot say it, so none of its duplicates is awaited, as in the release.

**Test.** `TestHeardNearCopyNeedsNoFollowUp`, `TestHeardNearCopyDelaysNoFollowUp` and `TestNearCopyThatReturnsAsADuplicateCompletesTheFollowUp` in `internal/coordinator/followup`.

**Cost.** One or two bytes of a record for each heard duplicate.
