# An import of the previous release hid the rows that a new definition reads

- **Found by** a model tester. The previous release imported an export without 100 of a profile's 199 patients, whose drug was unknown. The network was upgraded, and added the drug.
  The answer suggested another therapy at a coverage of 1, with the site offline and also online. After an import with this release, the query escalated.
- **Cause.** [The fix](bug-definition-change-hides-courses.md) and [the offline bound](bug-offline-site-hides-dropped-rows.md) need the texts that an import records, and that release recorded none. The site took no texts for no dropped rows.
- **Fix.** A row gives at most one course, so the head's row count less the stored courses bounds the dropped rows. The site registers that bound from its first start, without a rebuild.
  Its first rebuild stores it in `cohort.UnrecordedImport`, so later withdrawals do not raise it. Under a definition that adds a term, the site is missing if the bound is above 0, and a revert ends that.
  An unknown drug of a stored course is kept as its text, so the rebuild reads those again as it does recorded ones.

  | rule | result |
  |---|---|
  | The import's `DefinitionDependentRowCount` | It counts only rows with an unread gene, so it misses this case |
  | An unknown bound for every such site | All queries escalate until the last hospital has imported |
  | The row count, after any change | A retired therapy, or one that the dictionary reads, would need imports, which the previous release's manual denies |
  | For FHIR, a bound from the import's limit of unresolved terms | No bound: a term that the mapping answers with `"unknown"` counts toward no limit |
  | **The row count, after a change that adds a term; an unknown bound without a row count** | Chosen |

- **Cost.** The bound includes invalid rows, further rows of a dated course, and patients who were withdrawn before the upgrade, so such a site can need an import needlessly.
  A FHIR import has no row count. Every query escalates while such a site has an added term and has not imported, or is offline or paused across any change. The upgrade steps ask for that import.
  The evidence file and the rebuild log have further fields, which the previous release ignores.
- **Wrong guesses,** which the stored fixtures showed. The migration from format 2 changes the digest of an unchanged definition. And a restored site lacks the earlier definitions, so the log must say that a rebuild added no term.
- **Tests.** `TestImportWithoutTextsIsMissingOnlyUnderAddedTerms`, `TestRebuildWithoutTextsBoundsThePatientsOfAddedTerms`.

## Still open

The site compares with the definition under which the previous release last built. It therefore misses a term that was added before its upgrade, and, until its first rebuild, a tree that adds only a name or `history`.
The import stored a digest of its definition that also differs for a retired therapy, and none of the names. Treating each such version as outdated would make the upgrade itself take sites out of the answers.
A rebuild at the first start would catch later names, but takes up to 14 minutes and twice the memory at each site, and was not built. Test: `TestKnownIssueEarlierVersionIgnoresAnAddedHistory`.

## What no site can detect

Of the 11 cases of `TestRebuildHasChangedTermsExactlyIfAnImportDiffers` whose counts change, 9 raise the bound after an import without texts. In the other two no row was dropped: a fusion partner in mixed case, and a drug beside one of the mapping file, which that release did not keep.
`TestFaultModelImportWithoutTextsHidesAnUnreadFinding` has two exports that leave equal courses and row counts, and of which a new alias changes only one. A rule that is right for that one makes the site with the other missing, and so every site after every change.

The same holds for a FHIR Condition that nothing marks as a cancer, and for a cBioPortal heading, since the stored data does not depend on their text. Recording them is possible, but would store every diagnosis of every patient's chart, and was not tried.
