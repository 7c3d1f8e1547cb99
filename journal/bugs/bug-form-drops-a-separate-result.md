# The form dropped a result that was entered separately

**Found by** the page tester, a model.

**Symptom.** `EGFR mutation` and then `not detected by PCR`, `KRAS and NRAS` and then `no mutations detected`, or `No mutations in` and then `EGFR` asked for altered genes.
After `KRAS`, `NRAS` and `wild type`, KRAS stayed altered. `HER2 1+` and then `HER2 FISH negative` ticked two states of HER2.

**Cause.** Any method or kind of alteration made a result complete by itself, any text with a space was a complete finding, and only the adjacent entry was read with a result.

**Fix.** Only a test of many genes or a kind of alteration, before any preposition, makes a result complete, and never beside genes alone. Consecutive genes alone are read with the result, so that the grammar refuses them.
A repeated entry takes over its items, and the findings of a link or a saved answer are entries too. An implied finding that the profile lacks is not ticked.

**Tests.** `TestEntriesAreReadTogetherIfThatChangesTheirMeaning`, whose case `KRAS`, `EGFR`, `wild type` now expects the refusal, `TestEntryCompletesAReopenedFinding` and `TestImpliedFindingIsNotShownAsMatched`.
