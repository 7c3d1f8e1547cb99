# A 404 after `--recover-without` was not final

**Found by** a model tester.

**How it showed.** An abandoned accept was on the absent node. Its id got 404, and 200 after that node's return, for 10 of 10 ids.

**Cause.** `HasAllMarks` counted an excluded node as copied, so the 404 stored no fence.

**Fix.** The exclusion no longer counts for marks.

**Test.** `TestNodesReportMarksUntilTheAbsentNodeReturns`, with the flag.

**Cost.** Until the absent node returns or is replaced, each first 404 stores a fence.
