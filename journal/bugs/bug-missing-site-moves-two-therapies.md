# A missing site moved two therapies, and changed the leader without a flag

Found by the `core` tester, a model, in 1 of 5,324 unflagged answers of a load run. A site with 4 of 54 patients had 2 failures of platinum and 2 responses to taxane. Without it platinum led, with no flag.

**Cause.** Deviant sites were allowed to move one therapy at a time. A comparison within a site moves both, and weighs much where few sites compare.

**Fix.** The leader's drop and a ranked rival's rise are tested together. That was partial: [other such sites needed a refit](bug-missing-site-outweighs-few-comparisons.md).

**Cost.** In networks of 5 to 80 sites, 17.5% of the answers with figures are flagged instead of 16.6%. 0.402% escalate needlessly instead of 0.400%, and 0.002% change without a flag instead of 0.003%.

**Test.** `TestMissingSiteThatMovesTwoTherapiesIsFlagged`.
