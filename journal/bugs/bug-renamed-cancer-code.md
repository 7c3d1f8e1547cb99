# A renamed cancer code removed its patients from every type

The `operator` tester, a model, found it. With a tree in which LUSC had a new code, NSCLC fell from 720 to 160 patients and changed its leader, without a warning.

**Cause.** Only the built-in tree's retired codes were known, and a stored code that the tree lacked had no ancestors.

**Fix.** A tree's `history`, `precursors` and `revocations`, or else an equal name, give a code's successor. Without exactly one, the code stays below its nearest remaining
ancestor and `site status` names it. The rows keep the stored code below the successor, so their fingerprints and paid packets stay until the next import.

**Test.** `TestPatientsOfARemovedCodeKeepTheirTypes`, `TestRebuildListsRemovedCancerTypesAndAliases`.
