# The first burst of a requester with capitals got 503s

**Found by** the `store` tester, a model, in the fix of [mixed releases](bug-mixed-releases-double-limit.md). With 160 ms between regions, `north/Lee` sent its first 16 queries at once over 6 coordinators, and some got 503. `north/kim` got none.

**Cause.** Before its admission, each request read the register of the exact spelling and then swapped it to seal it. These swaps preempted each other, and the admission needs most of the 3 s by itself.

**Fix.** A coordinator's requests share one seal, which skips the read if the index lacks the spelling. In one run each, the failures fell from 32 of 96 to none.
The seal still precedes the admission: in the background, it would let a coordinator that has yet to learn the network version admit profiles beyond the limit.

**Cost.** None was measured. Such a burst still takes up to 3 s at that distance, whatever the name.

**Tests.** `TestFirstBurstSealsANewSpellingInOneOperation`, `TestHistoryWrittenAfterTheIndexWasReadCounts`.
