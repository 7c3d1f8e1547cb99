# Some corrupt files ended a store node at every start

Found by the `store` tester, a model. A flipped bit in `OPTIONS`, a missing `MANIFEST` or a missing format marker gave exit 1 at every start, and no refill.

Only the errors that Pebble marks as corruption, and two known messages, led to the quarantine. The rule is now the reverse: every failure to open does, unless the operating system refused something, another process holds the lock, or the format is a later one. An empty directory would not help in those cases. It costs nothing.

Tests: `TestDamagedFilesLoseNoValue` and `TestIntactDatabaseThatCannotBeOpenedIsKept`.
