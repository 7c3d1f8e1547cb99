# A removed site returned after the restores of the authority and the store

**Found by** the `manual` tester, a model. A site was removed after the last backups. After both restores it was on the roster as `offline`, escalations were saved, and `token resume` named no site.

**Cause.** The authority recovers from the nodes' revocation lists, which did not tell a removal from a revocation. A revoked site stays on the roster.

**Fix.** A removal also revokes an id under the name `SITE/removed`, which no node can have. Every release keeps and returns it with the other ids, so no format changes.
`token resume` removes each site whose latest revocation is such a one, also if the restored registry lacks the site. It costs one more entry in the list for each removed site.

**Test.** `TestRestoredAuthorityRecoversRemovals`.
