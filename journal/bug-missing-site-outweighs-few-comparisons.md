# Open: a missing site outweighs a few comparisons, and the result changes without a flag

Found by the `answers` tester, a model, on local clusters. One of 14 sites was stopped. It had 4 to 8 patients, with failures of the leader and responses to a rival.
In 5 of 5 such cohorts a therapy was suggested without `missing_could_change_top`. The complete answer escalated in 4, and had another leader in 1.
A pause of 0.8 s sufficed, since the gather closed as `stable` without the site. Release af72ff6 has the bug too.

With a stopped site that was built to be extreme, 18 of 115 changed results had no flag. With an ordinary one, all 87 had it.

**Cause,** from reading `answer/deviant_sites.go`:

- A rival's rise is tested only for overtaking. The lead over the alternatives together is tested with the leader's drop alone.
- Only a ranked rival rises together with that drop.
- The shifts use shares of the pooled courses. A comparison within a site weighs more where few sites compare: leads of 20 and 30 points vanished.
- The site can create a disagreement between sites, and only an existing one is tested.

**Tried.** Commit 81a6891 [tests the leader's drop and a ranked rival's rise together](bug-missing-site-moves-two-therapies.md). It flags the case that was first reported, and none of these five.
The extreme sites gave 23 unflagged changes of 115 before it (d318545).

**Not tried.** Most of these answers say that few similar patients could be compared, so `isOrderExtrapolated` with a missing part of 5% could set the flag.
That changes method 3, both verifiers and the figures in docs/evaluation.md, and no time was left to measure those again.

**Test.** `TestKnownIssueMissingSiteOutweighsFewComparisons`.
