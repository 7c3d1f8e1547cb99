# A result of another specimen or assay replaced a marker

Found by a model's audit after [the misread chart names](bug-chart-names-are-misread.md). A negative plasma test still replaced a positive tissue marker if only its Specimen, method or panel named the plasma. Negative sequencing replaced a positive stain. In panels, a later EGFR T790M replaced L858R, and HER2 2+ with a negative hybridization was negative. A later `cM1`, malignant effusion or "local recurrence" left the early stage.

**Cause.** The specimen was read from the test's name alone, every component of a panel was a marker result, and the M category was not read.

**Fix.** Each result keeps its kind of specimen and assay until the chart is complete, so a plasma result can correct another but replaces no tissue result. Negative sequencing of a later sample keeps the stain's result and gives a review card. M1 counts as a metastasis, and the CDS Hooks prefetch asks for it. The time cost was not measured.

**Tests.** `TestResultReplacesOnlyItsKindOfSpecimenAndTest`, `TestEquivocalHER2StainIsResolved`, `TestLaterSpreadOutdatesAnEarlyStage`.
