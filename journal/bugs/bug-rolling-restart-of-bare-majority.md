# A rolling restart of a bare majority stopped the store

**Found by** a model tester.

**How it showed.** With a minority dead, the second restart in the manual's order left the store waiting for `--recover-without`.

**Cause.** The first node's return interrupts its peers for 1.5 s. A node that got SIGTERM in that time stopped at once and without a seal, so it counted as crashed.

**Fix.** An interrupted node finishes its recovery first, and then seals its disk. Sealing it at once would be unsafe after it has claimed an incarnation that no peer has heard of.

**Test.** `TestRollingRestartOfABareMajority`.

**Cost.** Such a stop takes as long as that of a voting node, at most 8 s.
