# Mutation calls that failed a filter were findings

The `imports` tester, a model, found it. Calls with `FILTER` `base_qual` or `LowEVS` counted as KRAS G12C.

**Cause.** The importer listed the names of failures, which each caller chooses freely.

**Fix.** As in VCF, only `PASS` or no value passes. Annotations that a pipeline writes into `FILTER` now exclude a call too, with a note.

**Test.** `TestStudyCallPassesOnlyWithoutAFailedFilter`.
