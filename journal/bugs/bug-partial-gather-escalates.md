# A partial gather saved escalations

**Found by** a model tester. While the largest holder was 0.6 s late, withheld packets became final refusals, and an escalation was saved. A shed holder beside outdated packets gave one after 0.13 s. An escalation for the site coverage closed before healthy sites had replied, and listed reasons that they would have ended.

**Cause.** The review counted only heard patients, changed the replies, and ignored shed sites. The wait considered only whether the answer could get figures.

**Fix.** Refusals are derived from unchanged replies for each decision, and a gather waits if they cost its figures. Shed sites count as able to arrive. Below the site coverage, a gather also waits for sites that would end another reason.

**Cost.** Such an escalation can take until the deadline if the awaited site is paused.

**Tests.** `TestLateHolderUndoesDerivedRefusals`, `TestReview` and `TestEscalationForSiteCoverageAwaitsTheSitesThatEndItsOtherReasons`.
