# A lead in the largest stage or line was suggested for all patients

- **Found by** `oncopool evaluate`, and the expected-failure test of this case.
- **How it showed.** A therapy that was given only in a line with 70% of the patients was suggested alone in all 300 simulated queries, and was wrong for the patient's own line in 32%.
- **Cause.** Only a reach below 0.6 bound a therapy, since ordinary confounding gives reaches above it.
- **Fix.** That limit now needs blocks that show the therapy in several strata. Any other therapy is bound below 0.9. [The design](../single-stratum-therapies.md) has the options and what remains.
- **Test.** The cases with 70% and with a small share in `TestLeadInOneStageIsNotSuggestedForAll`, and `TestLeaderOfOneLineRarelyGivesAWrongSet`.
- **Cost.** Up to 9 points more escalations with nearly disjoint lines. Method 5's bytes changed, and with them one of its 14 stored test records.
