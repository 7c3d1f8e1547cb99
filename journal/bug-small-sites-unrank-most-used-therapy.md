# Small sites unrank the therapy that most patients received

Open; no fix was tried. Found by the `method` tester, a model, on a local cluster. Two large sites gave pembrolizumab to 301 of the network's 580 patients with MSI-high colon cancer, with 60% responses. 39 sites had 3 patients each, on chemotherapy.
A fluoropyrimidine at 30% was suggested, and pembrolizumab was `few_patients`. With 38 small sites it led.

**Cause.** `hasEnoughSites` requires 5% of the packets whatever their size, and `hasBenefit` compares the leader one by one only with ranked therapies. The 5% rule introduced the bug.

**Test.** `TestKnownIssueSmallSitesUnrankTheMostUsedTherapy`.
