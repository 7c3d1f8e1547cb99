# Editing an issuer discarded its known keys

**Found by** the `clients` tester, a model. A group was added to `clinician_groups` while the provider was down, and every JWT then got 503.

**Cause.** An issuer kept its discovery and its keys only if all its settings were unchanged.

**Fix.** They now belong to the provider's URL, and issuers with one URL share them. This has no cost.

**Test.** `TestEditedIssuerKeepsItsKeysWhileTheProviderIsDown`.
