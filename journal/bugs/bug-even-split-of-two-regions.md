# Splits into two equal halves saved escalations, or gave lasting 503s

**Found by** the second `deadline` tester, a model, who tested the fixes to isolation.

**Symptom.** A cut of about 2.4 s between two regions made the one without the store save escalations with healthy sites as `late`: in 8 of 12 cuts, against 1
of 12 in the release. After the real outage of a large region, steady queries got 503 without end. A coordinator that reached only the store stayed in HAProxy,
and nginx passed on its 503s.

**Cause.** An interruption needed over half of the relays to be silent. An isolated entry waits for every site, and that wait renewed the isolation. Readiness
ignored the even split, and the refusal came after the 2 s gather, too late for a retry by nginx.

**Fix.** Exactly half of the relays count as an interruption until their heartbeats fail. A region whose sites mostly reply shows that the entry is not cut off.
An entry with at most half of the coordinators and no site fails `/readyz` and refuses at once. The first rule was [narrowed later](bug-one-of-two-regions-fails-calls.md).

**Test.** `TestShortEvenSplitSavesNoEscalationOnTheSideWithoutTheStore`, `TestOutageOfALargeRegionEscalatesUnderSteadyQueries` and `TestCoordinatorWithoutPeersAndSitesRefusesAtOnce` in
`internal/coordinator`.
