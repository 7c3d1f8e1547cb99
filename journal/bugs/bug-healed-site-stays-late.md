# A site stayed late for 3.5 s after its link had returned

**Found by** the `network` tester, a model.

**Symptom.** After a cut of 7 s, queries that started up to 1.5 s after the heal saved escalations without the site.

**Cause.** TCP's retransmission timeout had doubled to about 6 s. The site held a working replacement unused for 3 s, to keep the old connection and so its
budget block.

**Fix.** Every connection between nodes limits that timeout to 1 s, and the replacement is used after 1.2 s. Linux has the limit since 6.15. On an older kernel
the shorter wait forfeits the block in more outages.

**Test.** `TestSocketLimitsItsRetransmissionTimeout` in `internal/platform/transport`. The partition itself needs network namespaces, and was checked with the
tester's script.
