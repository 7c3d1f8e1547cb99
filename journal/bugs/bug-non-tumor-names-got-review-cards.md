# Two non-tumor records were reported as ambiguous

**Found by** the fixer's differential comparison, a model.

**Symptom.** The serology `MMR immune status: Yes` was an unread mismatch repair result, and `Non-neoplastic pleural effusion` made a stage unclear.

**Cause.** "Immune" is a neutral word, for "immune stain". "Neoplastic effusion" was a spread, and its denial was not listed.

**Fix.** Both phrases are listed with their other meaning. No cost is known.

**Tests.** `TestNameDecidesOnlyIfEveryWordIsAccountedFor`, `TestSpreadIsStatedDeniedOrReported`.
