# CDS Hooks kept an old mapping, and applied an export's date shift

A model tester read both in the code: a new entry needed a restart, and `shifted = true` made a cancer that only visits record inactive.

**Cause.** The file was read again only for a new definition, and `[dates]` applied to live charts.

**Fix.** Each poll compares the file's bytes too, and `[dates]` is cleared.

**Test.** `TestMappingFollowsItsFileAndIgnoresTheDatesOfAnExport`.
