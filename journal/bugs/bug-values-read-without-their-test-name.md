# Yes, No and percentages were read without the name of their test

**Found by** the corpus tester, a model.

**Symptom.** `HER2 negative: Yes` and `HER2 FISH performed: Yes` were HER2-positive. `PD-L1 SP142 IC: 60%` and `PD-L1 viable tumor cells: 80%` were a high TPS. `ROS1 IHC with reflex to FISH: Positive` was a fusion.
`EGFR Ex19Del: Detected` was ignored. None had a note. An unread result of ROS1 or PALB2 had a note, but no review card.

**Cause.** Only "positive" and "detected" were checked against the words of the name; other values went to the grammar alone. Variants in names were found by a pattern of the importer's own.
The review asked only for target genes and prerequisites, and not for the alternative targets of a class.

**Fix.** Yes and No are binary results. A bare percentage or level needs a name without unknown words, and takes the name's scoring system. The grammar reads a binary test's name before the pattern does.
A stain that is the first method in a name only screens. Alternative targets count for the review.

**Cost.** More notes and review cards, as for an uncoded PD-L1 percentage whose name has an unknown clone and no "TPS".

**Tests.** `TestNameDecidesOnlyIfEveryWordIsAccountedFor`, `TestUnreadResultOfAnAlternativeTargetGivesAReviewCard`.
