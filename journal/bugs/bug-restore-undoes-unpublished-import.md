# A restore silently undid an import at a paused or stopped site

**Found by** a model tester. The store knew only the published version, so a site restored from an earlier backup counted the patients whom a confirmed import had removed.

**Fix.** The settings name the last confirmed import in every mode; at a stopped site the command writes that name. A disk that lacks it does not serve. That version has sent nothing, so repeating the import is enough, without `--discard-guard-history`.
`site restore` also leaves a marker, and until the site has started, an import that cannot reach the store is refused. It used to build on the older version, which the site then refused.

**Tests.** `TestOldDiskDoesNotUndoAnUnpublishedImport`, `TestImportBeforeTheFirstStartOfARestoredSiteKeepsItsBackup`. `TestSiteThatIsNotEnabledWritesItsRebuildLogBack` had expected the older version to serve, and now repeats the import.
