# `taxane` was suggested after docetaxel, on docetaxel's courses

A model tester found it: the one allowed drug had the worst results. Likewise FOLFIRINOX was suggested as `platinum` for ECOG 2, and an optional fluorouracil with a DPD deficiency.

**Cause.** A class was ranked if any of its drugs was allowed. The rules saw neither optional drugs nor partners outside the network's classes.

**Fix.** A class has an objection if it counts a drug that the patient cannot have, and the counted patients could. Barred optional drugs and listed regimens give a caution, or an objection if no regimen with the class remains.
A consultation keeps the regimens if a suggested class rests on barred ones. [The design](../uncertain-history.md) has the options.

**Test.** `TestClassIsNotSuggestedOnTheCoursesOfABarredDrug`, `TestClassesDoNotReplaceTheBarredRegimensThatTheyRestOn`, `TestStatementsReachTheRules`.

**Cost.** More queries by class escalate after a drug of the leading class. `BenchmarkAssessClassesWithRegimenLists/pretreated` rose from 0.13 to 0.37 ms on a loaded machine; the untreated case stayed at 0.13 ms.
