# A small row with an objection cancelled the standard

**Found by** a model tester. A checkpoint inhibitor with 7 of 11 cancelled endocrine therapy with 461 of 856, and the headline said that it led.

**Cause.** The row joined the set for its wide interval, and any member with an objection, or a worse result at 6 months, emptied the set. A small row of one site did the same as a rival that cannot join.

**Fix.** In method 5 such a row competes only if it is probably better than the larger one, and a row of one site only if it is ahead. The headline says "leads" only of the first member.

**Cost.** The stated probability does not cover that row. A survival query with a contradicted member selects twice.

**Tests.** `TestSmallRowsNeitherDisplaceNorVetoALargeOne` and `TestVetoSaysThatOnlyTheFirstMemberLeads`.
