# A failover got 503 while the sign-in provider was down

**Found by** a tester, a model. With the OpenID Connect provider down, a signed-in user got 200 at one coordinator and 503 at the next.

**Cause.** A coordinator discovered a provider, and fetched its keys, only for the first token of that provider. The coordinators that a user fails over to have usually seen none.
`cds-hooks` had the same gap in its first minute.

**Fix.** Each coordinator discovers every configured provider in the background, and both programs fetch the keys at once. A failure is retried after 1 s, and then at doubling intervals of up to a minute.

**Cost.** Each provider gets one request a minute from every coordinator, and not only from those that its users reach.

**Test.** `TestIdleCoordinatorHasTheKeysBeforeAnOutage`.

**Open.** The keys are only in memory, so a coordinator that restarts during the outage has none: `TestKnownIssueRestartDuringAProviderOutage`. It gives 503, which the Go client retries at another coordinator.
A signature cannot be checked without the key, and each remaining source of one needs a new format or feature. None was built.

| source | obstacle |
|---|---|
| the coordinator's disk | A new stored format. An old disk would bring back a key that the provider has withdrawn, so it also needs a rule for its age. |
| the store, written by coordinators | The same. And one stolen node key could then add a signing key and issue tokens, which is why coordinators cannot write the token registry. |
| another coordinator | The same trust in one node key. A vote among several is a new protocol, and fails when all restart. |
| the authority or the network file | A new setting or register, which must follow every provider's key rotation. |
| the token's own header | Anyone could sign a token. |

Failing `/readyz` instead would let one hospital's provider take restarted coordinators out of service for all hospitals.
