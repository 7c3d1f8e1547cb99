# Letter case and old leases gave a requester more than its limit

**Found by** the `recovery` and `operator` testers, both models. `north/lee` and `north/Lee` each had a limit and a profile history.
After `profiles_per_day` was lowered to 5, a requester with 5 profiles got 15 more.

**Cause.** The account's key was the name as written. A lease stayed valid under new limits.

**Fix.** Accounts are kept under the folded name, as blocks are. A history that an earlier release kept under another spelling cannot be moved, because its digests include that
spelling. So it is only read: it counts, and its profiles stay free, for every spelling. To find those histories, a coordinator lists the keys under `quota/` at its start and a minute later. A site's share of the budget was split in the same way, and now follows the folded name too.
Folding also unifies composed and decomposed letters. A lowered limit returns every lease.

**Cost.** A name with capitals takes one more read at its first request to a coordinator, and a list takes about 40 bytes for each requester; times were not measured. Accounts are folded only from network version 3
([why](bug-mixed-releases-double-limit.md)).

**Tests.** `TestSpellingsShareOneLimitAndHistory`, `TestHistoryOfAnEarlierReleaseStillCounts`, `TestSpellingsOfARequesterHaveOneShare` and `TestLoweredLimitEndsTheLeases`.
`TestEarlierHistoryCountsForEverySpelling` covers the list.
