# A standard was suggested beside a better therapy that the answer had left out

- **Found by** a model tester, on a local cluster with constructed cohorts.
- **How it showed.** After adjuvant cisplatin, osimertinib (30%) was suggested, and the headline did not name platinum with pemetrexed (70%). With only platinum rivals, a clearly better osimertinib escalated.
- **Cause.** To replace a targeted leader, the method left out every therapy with an avoidable objection, and named only those of the first set.
- **Fix.** It first leaves out only the targeted ones, so the others compete with the standard. One of those that then shares the lead is left out and named, and one that leads alone escalates.
- **Test.** `TestAvoidableRivalCompetesWithTheStandard`.
- **Cost.** Up to one more selection for such a profile. Method 5's bytes changed.
