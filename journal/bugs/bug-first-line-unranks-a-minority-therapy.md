# Line 1 unranked a little used therapy of the usual target

Found by the `answers` tester, a model, on local clusters. In ALK-positive lymphoma crizotinib led with 35 courses and 67% responses. With `line: 1` and the same courses it had too few patients, and a therapy with 480 courses and 50% was suggested.

**Cause.** To [end the escalation for line 1](bug-usual-target-presumed-wrongly.md), the therapy became `eligible`. That standing has a stricter minority rule than `presumed_target`.

**Fix.** It becomes `targeted`, which has the ranking rules of `presumed_target` without its escalation.

**Test.** `TestFirstLineRanksAMinorityTherapyOfAnOptionalTarget`.
