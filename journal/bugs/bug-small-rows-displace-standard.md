# Rare regimens formed a leading set without the standard

**Found by** a model tester. First-line pancreatic cancer got regimens with 12 of 14, 2 of 6 and 8 of 18 at 95%, without FOLFIRINOX with 283 of 543. Two rows with 5 of 5 likewise led over one with 12 of 30.

**Cause.** The set grew by the therapy that covers the most draws, and a wide interval covers more than a higher rate does.

**Fix.** In method 5 a row of under 20 courses joins only after every larger one with at least its rate. A set of only small rows needs the best larger one too, unless a member beats it in a test that is corrected for the number of small rows.
Rare rows that are probably no better no longer cause an escalation. [The options](../small-rows.md#method-5) have the figures and the cost.

**Tests.** `TestSmallRowsNeitherDisplaceNorVetoALargeOne`, which replaces `TestKnownIssueRowsOfFivePatientsLeadWithTheHighestProbability`, and `TestManyRareRowsDoNotPreventTheSuggestionOfAStandard`.
