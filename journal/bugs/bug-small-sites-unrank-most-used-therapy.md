# Small sites unranked the therapy that most patients received

Found by the `method` tester, a model, on a local cluster. Two large sites gave pembrolizumab to 301 of the network's 580 patients with MSI-high colon cancer, with 60% responses. 39 sites had 3 patients each, on chemotherapy.
A fluoropyrimidine at 30% was suggested, and pembrolizumab was `few_patients`. With 38 small sites it led.

**Cause.** `hasEnoughSites` required 5% of the packets whatever their size, and `hasBenefit` compared the leader one by one only with ranked therapies. The 5% rule introduced the bug.

**Fix.** 5% of the patients suffice too, and missing sites are tested as deviant from that share of the patients. A therapy below both shares
[still prevents a worse suggestion](bug-standard-therapy-is-off-target.md). One of a single site did so too, until that was [undone](bug-off-target-veto-and-majority.md).
The cost is [more flags](bug-unflagged-missing-sites.md).

**Tests.** `TestSmallSitesDoNotUnrankTheMostUsedTherapy` and `TestClearlyBestRegimenIsNeverReplacedByAWorseOne`.

A therapy of only one site has [its own entry](bug-therapy-of-one-site.md).
