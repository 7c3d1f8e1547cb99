# An import of the previous release hides the rows that a new definition reads (open)

- **Found by** a model tester. The previous release imported an export without 100 of a profile's 199 patients, whose drug was unknown. The network was upgraded, and added the drug.
  The answer suggested another therapy at a coverage of 1, with the site offline and also online. After an import with this release, the query escalated.
- **Cause.** [The fix](bug-definition-change-hides-courses.md) and [the offline bound](bug-offline-site-hides-dropped-rows.md) need the texts that an import records, and that release recorded none.
- **Why it is open.** The changelog's upgrade steps ask for that import first, and nothing enforces them. Three rules were examined by reading the code, and none was built:

  | rule | result |
  |---|---|
  | Use the import's `DefinitionDependentRowCount` | It counts only rows with an unread gene, so it misses this case |
  | Use the head's `ColumnUsage.RowCount`, less the stored courses | It bounds the dropped rows of a table, but is 0 for FHIR. It also counts withdrawn and invalid rows, so most such sites would need an import after any change, even a rename. This is the one left to try |
  | Give every such site an unknown bound after a change | Always right, but all queries escalate until the last hospital has imported |

- **Test.** `TestKnownIssueEarlierImportHidesRowsThatBecomeReadable`.
