# A step of the store's clocks left follow-ups pending

**Found by** a model tester, who moved the clocks of three of five store nodes.

**Symptom.** After a step of 3 hours, 40 of 60 new follow-ups were still pending 70 s after their site had returned. After a step past their expiry and back, none of 12 was ever completed.

**Cause.** A coordinator names an event by the agreed time, which it reads every 10 s, and a scan covers only the last 2 minutes of the new time. A task that was dropped as too old stayed among the known events, so no scan added it again.

**Fix.** A shard compares the agreed time with its monotonic clock at each scan. After a step of over a minute it scans everything, as if it knew no event, and again 30 s later.
The end of a lifetime is still not saved: that would turn a wrong clock into a lost follow-up. Its state can therefore return from `expired` to `pending`.

**Test.** `TestClockStepStrandsNoFollowUp`.
