# A cancelled definition change charged identical packets again

The `operator` tester, a model, found it. After the retirement of a therapy was proposed and cancelled, 10 identical packets cost 50 points again, and others changed or vanished.

**Cause.** The site rebuilt the active definition from the proposal's version, so the returning rows looked new and the guard decided on them again.

**Fix.** If the parent of the newest version has the required definition and only the definition lies between them, the rebuild takes that parent's row generations and decisions.
Its history is still the newest version's, which contains every release of both, so the guard loses nothing. The rebuild log names the parent, and entries of earlier releases
repeat as before. Such a rebuild holds one more version in memory, which was not measured.

**Test.** `TestCancelledRetirementChargesNothing`, and the cancellation case of `TestPacketsStayExactAndGuardedAcrossDefinitions`, which checks every pair of releases.
