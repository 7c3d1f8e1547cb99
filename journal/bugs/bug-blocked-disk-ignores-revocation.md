# One coordinator's blocked disk kept a revoked site in every answer

**Found by** the `manual` tester, a model. With one coordinator's file system frozen, a revoked site's packets still counted after 40 s, and later revocations did not arrive.

**Cause.** One goroutine fetched the list, wrote it, and only then closed connections.

**Fix.** A list is put in force without the lock that a write holds. While a refresh is 0.5 s overdue, a second goroutine closes revoked peers' connections, and fetches further lists without the disk.
The blocked write of the catalog cache likewise stopped the loading of catalogs; that now waits 2 s once, and then skips the cache.

**Cost.** A node whose refresh takes over 0.5 s makes a second request to the authority.

**Tests.** `TestRevocationClosesConnectionsWhileTheDiskBlocks` and `TestBlockedCacheDelaysOnlyOneCatalog`.
