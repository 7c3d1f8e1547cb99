# Documents that suggested a failed drug passed `verify --attest`

A model tester found it: the standings of another patient were copied into the packets document.

**Cause.** Both verifiers took the standings as inputs.

**Fix.** `verify` applies the rules again, under the built-in definition or the one that a coordinator serves. `rules_version` has a digest of a network's own files, so that a later definition causes no false alarm.
Where it cannot do so it prints `not checked`, which a forger can provoke. The Python verifier still takes the standings as inputs: it would need a second implementation of the rules and the drug dictionary.

**Test.** `TestAlteredAssessmentsFailOnlyUnderTheRules`, `TestImpossibleRulesVersionIsNoReasonToSkipTheRules`. An unknown definition [was fixed later](bug-verify-skips-unknown-definition.md).

**Cost.** 17 bytes in each answer of a network with its own files.
