# A changed subject started a new profile limit

**Found by** a review of the known issues; a test had asserted the behaviour. After a change of `subject_claim`, or of the default for Okta and Entra ID, each person had a full limit again.

**Cause.** The history is stored by name. The earlier claim that nothing links the names was wrong: the token carries both.

**Fix.** A requester without a history starts with a copy of the longest one under the token's `sub`, `uid` or `oid`. People can edit the other identifying claims, so those link nothing.

**Limit.** A digest depends on the name, so a repeated profile counts once more. A change of `sub` itself leaves no link in the token.

**Other claims.** At a limit of 20, a model tester got 25 profiles across `email` to `sub` and across `upn` to `oid`, and 35 across `sub` to `oid` and back. Two fixes were rejected on paper:

- Linking `email` and `upn` puts the read below before the first query of nearly every JWT.
- Merging into an existing history undoes `token reset-limit`, and keeps charging one person for another if a numeric `sub` equals a colleague's numeric subject.

Both objections are avoided now. The store lists each `subject_claim` that an issuer has had, and only those link further names, so a network that never changed it reads nothing more for a requester.
An existing history takes another's profiles only if that one contains its latest admission. A digest depends on the name, so this holds only after an inheritance, and not after a reset.
A claim that was replaced before this release ran is not listed.

**Test.** `TestChangedSubjectKeepsTheProfileLimit`, `TestChangeFromAnyClaimKeepsTheProfileLimit` and `TestRevertedSubjectClaimKeepsTheProfileLimitUntilAReset`.

**Cost.** If a token has such a second name, its first request to each coordinator process waits for [one round trip](bug-first-jwt-query-waits-for-role.md) to the store.
