# A new gene symbol rebuilt no site, and an offline holder had the bound 0

The `operator` and `answer` testers, both models, found it. After `network define` added a symbol without aliases, sites with such patients abstained until their next import.
If the same change had other rows, an offline holder counted as holding nothing, and a wrong leader was saved at coverage 1. A removed alias did the same.

**Cause.** The digest and the vocabulary's summary cover aliases, not symbols, and the bound assumed that a gene without aliases gains no finding.

**Fix.** Adding symbols to the digest would make two releases disagree about a stored definition, which ends a rolling upgrade. Instead a proposal gives each new symbol a
placeholder alias that no text can spell, so every release computes a new digest. A network that already has such a symbol makes one online change when its authority is upgraded.
A missing site's catalog is no longer used for a gene that is not built in, for one whose spelling was another gene's alias, or for any gene if the site holds an unread
item such as `ZQX1::ALK` and a spelling was added. Those queries escalate more often while the site is offline; this was not measured.

A site does not keep an export's spelling, so a finding imported through an alias stays with that gene when the alias is removed. `site status` now asks for an import.

**Test.** `TestProposalOfANewSymbolHasAnotherDigest`, `TestReduceProfileDropsEveryGeneThatCanHaveGainedFindings`, `TestDeferredFusionPartnerIsRecorded`, `TestRebuildListsRemovedCancerTypesAndAliases`.
