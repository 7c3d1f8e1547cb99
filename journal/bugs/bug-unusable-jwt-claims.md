# A JWT with a numeric or missing subject claim evaded a block

**Found by** the `clients` and `recovery` testers, both models. With `subject_claim = "employee_id"`, a token with the number 12345, or without the claim,
passed `token block`, and as an auditor read the packets of its holder's own query. A token with `exp` in milliseconds never expired, and made `/v1/session` panic.

**Cause.** Any claim that was not a string counted as absent, and the subject then fell back to `sub`. One person was two requesters. `exp` had no upper bound.

**Fix.** An integer, or a list of one value, is read as the identifier, in the claims that blocks match too. A token without a usable subject claim gets 403 with
the claim's name. So does an Entra ID token without `oid`. An `exp` after the year 9999 gets 401.

**Cost.** A provider that omits the claim from some tokens must add it. People with a numeric claim get a new requester name, and so a new profile count.
Blocks of their `sub` still hold. `TestSubjectIsStableAcrossTokenTypes` required the fallback, and that case now expects the refusal in the second test below.

**Tests.** `TestBlockCoversNumericIdentifiers`, `TestTokenWithoutTheSubjectClaimIsRefused` and `TestExpiryInMillisecondsIsRefused`.
