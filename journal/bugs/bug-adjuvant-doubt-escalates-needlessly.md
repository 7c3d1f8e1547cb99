# A doubt about an adjuvant course escalated although another leader suited

- **Found by** a model tester, in the [fourth board trial](../fourth-board-trial.md). The judgment is model-labelled.
- **How it showed.** After adjuvant chemotherapy, EGFR L858R escalated because osimertinib with chemotherapy led. After adjuvant pembrolizumab, a melanoma escalated because one of two leaders might have failed.
- **Cause.** An objection against any member discarded the whole set.
- **Fix.** A regimen that only adds the doubtful chemotherapy to a suitable targeted row counted as failed, which [a later fix](bug-adjuvant-doubt-fails-the-best-regimen.md) replaced. Another such doubt is `avoidable`: the method selects again without it, and accepts the result if its first therapy was a leader anyway. Doubts about a targeted therapy or an unnamed drug are not avoidable, since chemotherapy would then replace a standard that ties with it.
- **Test.** `TestAvoidableObjectionLeavesTheOtherLeader`, `TestDoubtAboutAnAdjuvantCourseIsAvoidableUnlessItConcernsTheStandard`, and the `adjuvant cisplatin` line of `TestStatementsReachTheRules`.
