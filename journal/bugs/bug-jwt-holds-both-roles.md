# One name held both roles through a JWT

A model tester submitted queries and read packets in turn, with a clinician JWT beside an issued auditor token, and with two JWTs from before and after a change of groups.

**Cause.** Only an issued clinician token excluded the other role. No registry lists JWTs.

**Fix.** An issued token excludes a JWT of the other role, under each name that the JWT carries. A request with a clinician's JWT succeeds only once a register of its requester holds the role until the JWT's expiry or later.
Each request of an auditor reads the registers of its names. A write holds the role for at least a day, so hourly tokens need one write a day.

| attempt | outcome |
|---|---|
| Refuse the auditor for 24 hours after the last entry of the profile history | Replaced. It missed a JWT that lasts longer, or that only repeats profiles or reads answers, and `token reset-limit` erased the trace |
| Write the register in the background | Rejected on paper. A read takes one round trip and the write three, and a crash would lose the trace |
| Record the role under every name of the clinician's JWT | Rejected on paper. A person who can edit `email` could lock out an auditor |

**Limit.** A JWT that was never presented is unknown. From its first use the auditor role ends.

**Test.** `TestIssuedAuditorTokenExcludesAClinicianJWT`, `TestAuditorJWTWaitsForTheClinicianJWTToExpire`, `TestEveryUseOfAClinicianJWTExcludesTheAuditorRoleUntilItsExpiry` and `TestIssuedTokenExcludesTheOtherRoleUnderEveryName`.

**Cost.** A clinician with a JWT needs one store read a day at each coordinator, and a swap at the first of them, [while the request runs](bug-first-jwt-query-waits-for-role.md).
Each request of an auditor with a provider's name reads the store, and a change of role takes up to a day.
