# An approved therapy was never ranked, and a worse one could be suggested

Found by the `method` tester, a model, on a local cluster. Olaparib for prostate cancer with an ATM variant, selumetinib for NF1 neurofibroma, cobimetinib for Erdheim-Chester disease and necitumumab for squamous lung cancer
each had two thirds of the courses and 70% responses against 35%. Each was `off_target`, and the query escalated. Beside two further poor therapies, a taxane at 40% was suggested in place of olaparib.
The example therapies file had the same gap for dasatinib in BCR-ABL1 lymphoblastic leukemia, and for imatinib in dermatofibrosarcoma protuberans. These indications are model-labelled.

**Cause.** `findCountReason` no longer ranked an off-target therapy that most patients received, and `defaultIndications` lacked these uses.
`hasBenefit` compared the leader with the average of the other candidates, and one by one only with ranked ones.

**Fix.** No list of uses is complete, so an omission must be harmless. Three changes:

1. No therapy is suggested if an unranked candidate is 10 points and 2.5 sampling deviations ahead of it. It needs 20 courses at 2 sites, or 10% of the patients: without that minimum, 10 lucky patients escalated a query with 1,700.
   The deviation leaves out case mix, which would hide a difference of 35 points in records without stage or line.
2. A therapy that half of the patients received is ranked if they are matched on a gene alteration. They were tested, so an unrecorded target cannot explain most of them.
   Without such a finding, the packets of necitumumab in squamous lung cancer equal those of an ALK inhibitor in an export without results. Only a list can separate those, and an unlisted use escalates.
3. The list has further uses. They do not extend to parent types, as `standard_in` does, or squamous lung cancer would allow EGFR inhibitors for any untested lung cancer.
   The prostate genes were compared with OncoKB's update of June 2020 and a quotation of the FDA's summary for talazoparib, and the uses in neurofibroma and histiocytosis with news of their approvals. The others are model-labelled.

The cost is an escalation where patients with an untested target did far better on its therapy. Stating the negative result ends it.
[A later fix](bug-off-target-veto-and-majority.md) narrowed change 1 and undid most of change 2.

**Tests.** `TestClearlyBestRegimenIsNeverReplacedByAWorseOne`, `TestOffTargetTherapyLeadsOnlyWhereAMajorityShowsItsUse` and `TestRulesHoldTogether`.
