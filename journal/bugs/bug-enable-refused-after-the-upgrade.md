# After the upgrade, a site that had left could not return

**Found by** the `site` tester, a model. With evidence of af72ff6 that has a positive stain, `site enable` after `site leave` failed: the store `refused version 1`. Only an import cured it.

**Cause.** A returning site builds its catalog again. This release lists [more profiles](bug-old-table-omits-a-pair.md) for the same evidence, and the coordinator took another digest under one version number for other evidence.

**Fix.** A site that has left may replace its catalog if the version number and the import time are unchanged. A coordinator of af72ff6 still refuses it, so the site returns once it reaches an upgraded one.
Reusing the registered catalog was rejected: the bounds would be wrong for a site that returns with other evidence under the same number.

**Test.** `TestSiteThatHasLeftReturnsWithTheCatalogOfAnotherRelease`.
