# A changed subject started a new profile limit

**Found by** a review of the known issues; a test had asserted the behaviour. After a change of `subject_claim`, or of the default for Okta and Entra ID, each person had a full limit again.

**Cause.** The history is stored by name. The earlier claim that nothing links the names was wrong: the token carries both.

**Fix.** A requester without a history starts with a copy of the longest one under the token's `sub`, `uid` or `oid`. People can edit the other identifying claims, so those link nothing.

**Limit.** A digest depends on the name, so a repeated profile counts once more. A change between two other claims, or of `sub` itself, leaves no link in the token.

**Test.** `TestChangedSubjectKeepsTheProfileLimit`.

**Cost.** If a token has such a second name, the daily read of its [role](bug-jwt-holds-both-roles.md) has a second read beside it, and one more for each name until the requester has a history.
