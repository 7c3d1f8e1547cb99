# An unverified address named a requester

**Found by** a model tester, who read the code. With `subject_claim = "email"`, the API accepted a token whose `email_verified` was false. A person who can enter any address could act as a colleague, or get new limits at will.

**Cause.** Only the officer's page checked the claim.

**Fix.** `selectSubject`, which both use, refuses a value that is not true.

**Test.** `TestEmailNamesThePersonOnlyIfVerified`.

**Limit.** The API accepts a token [without the claim](bug-email-without-verified-claim-is-refused.md).
