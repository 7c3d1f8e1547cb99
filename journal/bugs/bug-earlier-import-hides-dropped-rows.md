# An import of the previous release hides the rows that a new definition reads (open)

- **Found by** a model tester. The previous release imported an export without 100 of a profile's 199 patients, whose drug was unknown. The network was upgraded, and added the drug.
  The answer suggested another therapy at a coverage of 1, with the site offline and also online. After an import with this release, the query escalated.
- **Cause.** [The fix](bug-definition-change-hides-courses.md) and [the offline bound](bug-offline-site-hides-dropped-rows.md) need the texts that an import records, and that release recorded none.
- **Why it is open.** Its `DefinitionDependentRowCount` seemed to give a bound, but counts only rows with an unread gene. An export with these rows and one without give the same version, so no rule at the site can tell them apart.
  The only safe rule gives every such site an unknown bound after any change of the definition. All queries would then escalate until the last hospital has imported. The changelog's upgrade steps ask for that import first.
- **Test.** `TestKnownIssueEarlierImportHidesRowsThatBecomeReadable`.
