# A requester with capitals had two limits during a rolling upgrade

**Found by** the `ops` tester, a model, in the fix of [letter case](bug-requester-limit-evaded.md). `Dr.Smith` got 150 profiles at an upgraded coordinator, and 150 more at an earlier one.

**Cause.** The upgraded coordinator wrote the register of the folded name at once. The earlier release reads only that of the exact spelling.

**Fix.** A coordinator writes the exact spelling until network version 3, when no earlier release runs. It then returns the leases of those registers, which go on counting.
The version reaches the coordinators at different times, so one that has it seals such a register before it reads it. Another that finds the seal takes it for the version, and counts under the folded name.

**Cost.** Until `raise-version`, each spelling has its own limit, as in the earlier release. The seal is one write for each name with capitals.

**Tests.** `TestExactSpellingIsWrittenUntilTheNetworkVersionIsRaised` and `TestLimitHoldsWhileTheNetworkVersionSpreads`.
