# A node's updates kept a deleted file, and delayed revocations

Found by the `recovery` and `operator` testers, both models.

A vocabulary file that the operator had deleted stayed on every node, and "Restore the authority" copied it back. Nodes wrote the files that they got, and ignored the others. They now rename a definition file that the authority no longer has to `NAME.withdrawn`.

While `authority_address` named a silent host, a revocation took up to 38 s. Each update waited 20 s for that host before it applied the list. The request now runs in the background, and an update waits 0.5 s for it. On a slow link, a move of the authority therefore takes one more update.

Tests: `TestDeletedDefinitionFileLeavesTheNodes` and `TestSilentAuthorityAddressDelaysNoRevocation`.
