# After adjuvant chemotherapy the best regimen counted as failed

- **Found by** a model tester, on a local cluster with constructed cohorts.
- **How it showed.** For EGFR exon 20 insertion after adjuvant cisplatin, amivantamab (35%) was suggested, and amivantamab with chemotherapy (73%) was unranked as `failed`. For L858R without osimertinib courses, erlotinib was suggested. No headline named the better regimen.
- **Cause.** [An earlier fix](bug-adjuvant-doubt-escalates-needlessly.md) barred such a regimen beside any targeted row with its drug, also one that is no standard by itself or has no courses.
- **Fix.** The regimen keeps its objection and its rank. The objection is `avoidable` only if the drug alone is a required standard. The method then suggests a required standard that leads without the regimen, and names the regimen as possibly better. Otherwise it escalates.
- **Test.** `TestStandardReplacesAnAvoidableTargetedLeader` and `TestDoubtAboutAnAdjuvantCourseIsAvoidableUnlessItConcernsTheStandard`.
