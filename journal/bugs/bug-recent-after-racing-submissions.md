# Recent was wrong after racing submissions

**Found by** the `core` tester, a model, in the [index entries](bug-recent-omits-answers.md). After a 409, the loser of a race saw a colleague's answer in 10 of 12 races. After a crash, 11 of 55 hedged queries were omitted.

**Cause.** Each submission that sends an accept leaves an entry, also one that loses. The listing took 60 entries before it removed duplicates.

**Fix.** An id that only the index lists shows only to the answer's submitter. The listing continues to 60 distinct ids.

**Cost.** Recent reads 120 names in place of 60, and more if most are duplicates.

**Test.** `TestRecentAfterRacingSubmissions`.
