# A provider without `email_verified` was locked out

**Found by** a model tester, with a mock provider. With `subject_claim = "email"`, every token without `email_verified` got 403, and so did the value `"True"`. The last release accepted both.

**Cause.** The [check of unverified addresses](bug-unverified-email-names-requester.md) took a missing claim as false. The claim is optional in OpenID Connect, and Entra ID [does not send it](https://github.com/outline/outline/issues/12863).
The advised change to another claim would also have renamed every person.

**Fix.** The API refuses only a claim that is present and not true. The officer's page still requires it, as in the last release.

**Limit.** A provider that lets people edit addresses and omits the claim cannot be told from a directory. The manual says so.

**Test.** `TestEmailOfAProviderWithoutEmailVerifiedNamesThePerson` and `TestEmailNamesThePersonOnlyIfVerified`.
