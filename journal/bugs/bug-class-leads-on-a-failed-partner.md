# A class was suggested on courses with a partner that had failed

- **Found by** a model tester, on a local cluster with constructed cohorts.
- **How it showed.** After abiraterone, `taxane` was suggested on the results of docetaxel with abiraterone, also by a follow-up. So were `anti_pd1` after ipilimumab, and `endocrine` after palbociclib in HER2-positive cancer.
- **Cause.** The rules left the regimen to the packets' partners, but the method takes a partner of a backbone's class as continued. They also assumed that no counted patient had a regimen against a negative predictor.
- **Fix.** Only a barred therapy that is never continued counts as reported. A failed regimen is taken as absent from the counts only if it has failed for the counted patients too, or they are resistant to it.
- **Test.** The lines for abiraterone, ipilimumab and palbociclib in `TestStatementsReachTheRules`.
- **Cost.** In about 1,100 profiles (28 tumors, 20 prior therapies, with and without a line), 239 of about 4,300 rankable classes have this objection, after 198. One is `taxane` in prostate cancer after abiraterone or enzalutamide, unless that drug is matched with `after`. [The counts now decide that](bug-failed-partner-escalates-its-class.md).
- **Wrong guess.** Dropping the assumption for every negative predictor also objected to `egfr_inhibitor` for T790M after erlotinib.
