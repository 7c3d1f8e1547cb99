# A repeated list ignored `--therapy-level`

A model tester repeated `query --file --query-id` with another level, and got the earlier answers with exit code 0.

**Cause.** The source digest, by which a coordinator recognizes a repeat, covered only the row's cells.

**Fix.** It covers a stated level too, so the repeat gets 409. Without the flag the digest is unchanged, and earlier lists can still be completed.

**Test.** `TestStatedTherapyLevelIsPartOfARowsSource`.
