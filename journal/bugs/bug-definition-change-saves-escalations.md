# A definition change saved escalations in a healthy network

**Found by** the `operator` tester, a model.

**Symptom.** An online site was `unavailable` for 1 to 2 s, and the escalations were saved: after an immediate revert in 4 of 4 runs, and after an import
just after `network define` in 2 of 2. Some of those imports failed.

**Cause.** A site replied `unavailable`, which is final, under any definition that it lacked.

- When the retired definition is that of its newest version, a site rebuilds to drop it. The roster lists it as prepared meanwhile, so a new proposal of
  that definition becomes active after 2 s. The site then completes the rebuild, drops what has become the active definition, and builds it again.
- An import drops the version of the previous definition. An idle coordinator reads profiles under that one for up to 1 s after the switch.
- An import reads the site's copy of the definitions, which lags as long, so it could lack the new alias.

**Fix.** A site sends a deferral under a definition that it lacks and that the store or a relay names. Relays of af72ff6 already report that as `shed`, so a
query that needs the site gets its packet or 503. The site replies `unavailable` again once a reconciliation under that active definition has ended and needs no retry,
or 2 minutes after its first deferral. A site that needs an import is `unavailable` as before. While a definition is proposed, an import first makes the site read the store.

With the deferral alone, 2 of 10 queries after such an import got 503 too late for a retry. So `network define` also exits only 1.5 s after the switch.
The revert script then had no `unavailable` site and no 503 in 1,641 queries over 36 changes, in three runs.
With one site's import lock held through a forced switch, coordinators of both releases gave 503 for 2 minutes, then listed it as missing, and included it after its rebuild.

**Rejected.** A longer delay before the switch only moves the race, because a rebuild has no time limit. Naming the proposal in each registration would change a stored format.

**Cost.** Those queries get 503 until the rebuild ends. A site whose rebuild hangs, or fails with an error that it retries, causes 503 for 2 minutes.
A rebuild that takes longer counts as a fault of the site. A site of an earlier release behaves as before.

**Tests.** `internal/site/definition_deferral_test.go` and `TestIdleCoordinatorHasTheDefinitionWhenAwaitDefinitionReturns`.
