# One name held both roles through a JWT

A model tester submitted queries and read packets in turn, with a clinician JWT beside an issued auditor token, and with two JWTs from before and after a change of groups.

**Cause.** Only an issued clinician token excluded the other role. No registry lists JWTs.

**Fix.** An issued auditor token excludes a clinician JWT. An auditor with a provider's name is refused until 24 hours after the last admission or lease in the profile history, which is the only shared trace of a clinician JWT.
A register of each JWT's expiry would be exact, but would put a store write before a clinician's first query.

**Limit.** A clinician JWT that lasts longer than a day, or that only repeats profiles of earlier days without a sign-in, leaves no new trace. The packets of the person's own profiles are refused regardless.

**Test.** `TestIssuedAuditorTokenExcludesAClinicianJWT` and `TestAuditorJWTWaitsForTheClinicianJWTToExpire`.

**Cost.** One store read for each request of such an auditor, and a day's wait after a change of role.
