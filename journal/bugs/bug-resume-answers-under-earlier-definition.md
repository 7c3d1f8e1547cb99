# The first answers after `token resume` used the backup's definition

**Found by** a model tester.

**Symptom.** The network had added its best therapy after the store's backup. After `token resume`, the first query at each coordinator saved a suggestion without that therapy, at full coverage.

**Cause.** The command resumed access just after the switch. A coordinator saw the new token at once, but read the profile under the definition of its last poll, which the store allows for a further 4 s.

**Fix.** The command waits until the previous definition is retired. A coordinator that still has it then gives 503. A fixed delay, as `network define` has, would not cover a slow coordinator.
The roster needs no such wait, because each query confirms it.

**Cost.** About 4 s, if the definition changes.

**Test.** `TestRestoredDefinitionIsTheOnlyAllowedOneWhenRestoreDefinitionReturns`.
