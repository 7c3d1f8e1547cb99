# An approved therapy is never ranked, and a worse one can be suggested

Open; no fix was tried. Found by the `method` tester, a model, on a local cluster. Olaparib for prostate cancer with an ATM variant, selumetinib for NF1 neurofibroma, cobimetinib for Erdheim-Chester disease and necitumumab for squamous lung cancer
each had two thirds of the courses and 70% responses against 35%. Each was `off_target`, and the query escalated. Beside two further poor therapies, a taxane at 40% was suggested in place of olaparib.
The example therapies file has the same gap for dasatinib in BCR-ABL1 lymphoblastic leukemia, and for imatinib in dermatofibrosarcoma protuberans. These indications are model-labelled.

**Cause.** `findCountReason` no longer ranks an off-target therapy that most patients received, and `defaultIndications` lacks these uses.
`hasBenefit` compares the leader with the average of the other candidates, and one by one only with ranked ones.

**Tests.** `TestKnownIssueStandardTherapyIsOffTarget` and `TestKnownIssueWorseTherapyReplacesAnOffTargetOne`.
