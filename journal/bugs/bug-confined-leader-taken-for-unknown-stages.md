# A leader of one line was still suggested alone

- **Found by** a model tester, on a local cluster with constructed cohorts.
- **How it showed.** A therapy of a line with 26% of the patients and one rival was suggested alone in 18 of 20 cohorts. A second-line therapy beside a first line with a single therapy was in 16 of 20, 7 of them `clear`.
- **Cause.** [The first fix](bug-lead-in-one-stage-suggested-for-all.md) took both losses of overlap for courses of unknown stage.
- **Fix.** No therapy reaches the strata of an isolated one, and the blocks' reach also counts if the loss has a slope or that reach is below a third. [The journal](../stratum-bound-leaders.md#unequal-sites-and-isolated-therapies) has the options. The case with one rival is only rarer. The headline now says "mainly or only", since a therapy that is best everywhere and unevenly given is also bound.
- **Test.** `TestLeadInOneStageIsBoundAtSitesOfUnequalCaseMix`, and the lone therapies of `TestLeadInOneStageIsNotSuggestedForAll`.
