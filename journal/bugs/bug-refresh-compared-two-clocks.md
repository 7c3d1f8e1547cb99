# The refresh compared two clocks

A model tester found it. With a share's clock 5 minutes behind, a first import published 10 of the 40 patients of a growing file. After one refresh with the host's clock a
year ahead, none was due for a year.

**Cause.** The wait subtracted the file's age, by the local clock, and the schedule trusted a stored time in the future.

**Fix.** The refresh observes the names, sizes and times of the files for the whole `settle_time`. A record from the future makes a refresh due, and an import time from the future
becomes the present. A short probe for files that look old was rejected: it fails for any writer that pauses longer than the probe.

**Cost.** Every refresh from a `file` takes a minute longer.

**Test.** `TestFileIsReadOnlyAfterItsLastWrite`, `TestRefreshIsDueAfterOneWithTheClockAhead` and `TestDateOfAClockThatWasAheadIsNotKept`.
