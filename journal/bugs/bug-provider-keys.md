# A withdrawn key signed in, and a valid one did not

Model testers moved a provider's `jwks_uri`, after which its withdrawn key worked until each coordinator restarted. Another key was skipped, because its certificate had a negative serial number.

**Cause.** The discovery document was read once per process. The key decoder parsed the certificate members, which verification never uses.

**Fix.** The discovery is repeated before each periodic fetch, since the earlier URL may go on serving old keys, and after each failed one. The `x5` members are ignored.

**Test.** `TestMovedKeySetIsDiscovered`, `TestKeyAtAnEarlierURLExpires` and `TestCertificateOfAKeyIsIgnored`.

**Cost.** One more request a minute from each coordinator to each provider.
