# Small networks escalate needlessly

**Found by** the property test on uneven networks, which a model wrote. With 2% of 5 to 80 sites offline, 0.4% of the queries escalate although the other sites give the leader of all sites.
The target is 0.1%.

**Cause.** Nine in ten of them are `decisive_site_missing`: evidence is sparse, and the missing site could change the leader. Whether it would is unknown until it replies.

**Tried.** A smaller margin for that escalation, with the flag unchanged, on 60,000 gathers of uneven networks and 66,120 of planted rare variants with one faulty holder:

| margin for escalating | needless | rare-variant suggestions that the holder would have changed |
|---|---|---|
| 5 standard deviations, and deviant sites (kept) | 0.367% | 0 |
| 5, without deviant sites | 0.365% | 0 |
| 1 | 0.122% | 42 |
| 0.5 | 0.067% | 102 |
| never escalate, only flag | 0.032% | 222 |

Every setting that meets the target saves suggestions that the one missing holder would have changed, whose target is 0. That promise wins.

**Test.** `TestKnownIssueNeedlessEscalationsInSmallNetworks`.

With [method 4](../missing-sites.md) the target depends on the size of the network, and `TestUnevenNetworksChangeNoAnswerSilently` asserts it.
