# First treatments decided the suggestion for a platinum-sensitive relapse

- **Found by** a model tester, on a local cluster with constructed cohorts.
- **How it showed.** Without a line, `platinum-sensitive HGSOC` got the first line's leader alone, which was the worst row of the second.
- **Cause.** [An earlier fix](bug-platinum-sensitive-escalates.md) removed the objection because its text spoke of a failure. Its other reason still holds: most counted patients are in a line that this one has left.
- **Fix.** The qualifier has an objection of its own, which asks for the line.
- **Test.** The `platinum-sensitive` lines of `TestStatementsReachTheRules`.
- **Cost.** Such a profile escalates until it has a line or an earlier drug.
