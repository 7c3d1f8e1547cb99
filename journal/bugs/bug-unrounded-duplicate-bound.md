# An answer of method version 2 listed a duplicate's bound unrounded

**Found by** a model that reviewed a change to `tools/promisecheck`. Before `raise-version`, an upgraded coordinator saved the uncovered part of a duplicate
as its `catalog_bound`. The earlier release saved 0. Method version 2 ignores the value, but the packets document showed it.

**Cause.** The choice among duplicates did not depend on the method version.

**Fix.** Under version 2 the bound is recorded as 0. `promisecheck` requires that, and under version 3 a bound that the specification's table can produce. It costs nothing.

**Tests.** `TestMethod2RecordsNoBoundOfADuplicate` and `TestBoundOfADuplicateFollowsTheSpecification`.
