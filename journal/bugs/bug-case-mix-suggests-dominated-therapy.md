# A therapy that was worse in every line was suggested alone

**Found by** a model tester. Without a line in the profile, a therapy of 40% was `clear` at 95% over one of 60%, when each line had its own two therapies. In the extreme, 202 successes of 205 were shown as 0%.

**Cause.** Method 4 replaced a packet's strata by one in which every therapy meets every other. The lead over a weak therapy of the same line then counted against the other line, and the difference from the pooled rates was taken for case mix.

**Fix.** Method 5 [averages over the patterns of shared strata](../shared-strata.md) that the packets allow, and its linear model cannot diverge.

**Cost.** With disjoint lines, up to 23% of the queries escalate, against 6% before. The journal entry has the CPU time.

**Tests.** `TestLeadWithinOneLineIsNoLeadOverAnotherLine`, `TestDisjointLinesRarelyGiveAWrongSet` and `TestUnevenPrescribingGivesFewWrongSetsAndHonestProbabilities`.
