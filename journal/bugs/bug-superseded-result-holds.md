# A superseded, negative or only tested result was read as positive

The `clients` and `imports` testers, both models, found it. A preliminary HER2 or ER "Positive" outlasted its final or corrected "Negative", and ER
positive in 2021 outlasted 0% in 2024. Resource ids decided between two diagnoses with opposite results. The flag L made 0% low-positive, "mutations
tested for" was a mutation, and T790M was lost beside L858R. The review card of one of two breast cancers was dropped.

**Cause.** Results had only a sample date, on which the positive one won. A result without a finding was not stored, so it replaced nothing. Each
Observation and each tumor kept its first finding. Cards were merged by profile alone.

**Fix.** Results of one sample and assay are ordered by status and issue time, and an equivocal or numeric result is stored as one without a finding.
Opposite results without an order give none, and CDS Hooks then shows a review card. Findings in names have their Condition's date. Every listed
protein change is read. More charts get a review card, and some courses lose a marker that was uncertain.

**Test.** `internal/ingest/mcode/supersede_test.go` and `TestAmbiguousDecisiveResultGivesAReviewCard`.
