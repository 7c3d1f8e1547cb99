# A site backup did not restore after a downgrade

The `manual` tester, a model, found it at 5 of 24 sites with random histories. This release rebuilt a site's evidence, and the second release did so after a permitted downgrade. An earlier backup then left the site unready.

**Cause.** The second release rewrites the rebuild log without the field that it does not know, so the restore repeated this release's rebuild [by the rules of format 3](bug-earlier-rebuild-not-repeated.md).

**Fix.** If those rules give another name than the logged one, the restore tries the current rules. The name still proves the result.

**Cost.** A second build for each such entry; not measured.

**Test.** `TestRebuildIsRepeatedAfterADowngradeDroppedItsFormat`.
