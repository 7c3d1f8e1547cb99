# A lead in one stage was suggested for all patients

- **Found by** a model tester.
- **How it showed.** A therapy with 80% in the only stage in which it was given, a third of the patients, was suggested alone for a profile without a stage.
- **Cause.** The model has one odds ratio for all strata. A low reach only widened the interval, which a large lead outlasts, and the reach missed a confinement where other therapies were uneven too.
- **Fix.** Such a therapy is suggested only beside the best therapies of the other patients, or the query escalates. [The design](../stratum-bound-leaders.md) has the costs, and what remains: a stage with most of the patients.
- **Test.** `TestLeadInOneStageIsNotSuggestedForAll` and `TestLeaderOfOneLineRarelyGivesAWrongSet`.
