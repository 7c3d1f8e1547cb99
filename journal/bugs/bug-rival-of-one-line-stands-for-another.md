# A worse therapy of the leader's own line stood for another line

- **Found by** a model tester, on a local cluster with constructed cohorts.
- **How it showed.** Without a line, capecitabine (80%) and paclitaxel (30%) were suggested as a set. Both were given only in line 2, and line 1 had one therapy with a far lower rate.
  [Binding a therapy of one stratum](../single-stratum-therapies.md) had extended that from a line with 55% of the patients to lines with 65 and 80%.
- **Cause.** The affinities are scaled by the mean distance of all pairs, so a lone pair has an affinity of 0.61 and is no pair of peers. The rival then won the selection for the remaining patients, and its reach was added to the leader's.
- **Fix.** If one stratum of a member has all courses except those of the isolated therapies, only an isolated therapy covers more patients. A further selection without one gives the veto.
- **Test.** The cases "one rival, and a poor therapy elsewhere" and "one rival, and a good therapy elsewhere" of `TestLeadInOneStageIsNotSuggestedForAll`.
- **Wrong guess.** I first made those therapies peers, which leaves them out of the selection. The isolated therapy then had no rival, and 12 of 12 right sets of two lines became escalations.
