# A definition change gave other counts than an import

A fixer, a model, found it while comparing rebuilds with imports. A finding that was imported through an alias kept its gene when the alias changed. A row that was dropped for
an unreadable target, or a list that failed at an unknown gene, stayed out when the gene was added. The site kept answering with those counts.

**Cause.** A site stores canonical findings and single deferred items, not the export's text. Storing each cell would keep free text, which can identify a patient, in every version and backup.

**Fix.** An import records what its reading depended on: the network's own aliases that the export used, the unknown symbols at which findings failed, and the treatments of the dropped rows.
A rebuild under a definition that reads one of them otherwise sends no packet, so the site is missing until it imports. Both `status` commands say so. A change that concerns none of those terms stops no site.

The site still prepares for the change. Failing that step would block the switch for ever, since an import reads under the active definition.

Its bound is the coarse catalog plus the number of patients concerned. The keyed table is left out, because after an import the guard could release a set that it now withholds.

**Cost.** Until that import, the hospital's evidence is absent and rare profiles escalate. In a network with its own aliases, an import scans each distinct findings text once more; that was not measured.
Evidence that an earlier release imported lacks the terms.

**Tests.** `TestRebuildEqualsAnImportOrHasChangedTerms`, `TestRebuildHasChangedTermsIfADroppedCourseWouldCount`, `TestSiteIsMissingUntilItImportsUnderAChangedDefinition`, `TestSiteThatNeedsAnImportIsNotHeard`.
