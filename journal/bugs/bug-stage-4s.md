# Stage 4S was read as IV

Found by the second `notation` tester, a model. Neuroblastoma's favorable stage `4S` matched stage IV courses, because the stage pattern allows the suffix S for `IS` and Ann Arbor's `IIIS`.

`4S` and `IVS` are now refused. The cost is that a lymphoma's `IVS` must be written `IV`. Test: `TestStageOfAnotherSystemIsRefused`.

The tester also reported `MM`, which is read as myeloma. It is OncoTree's retired code, and the released manual accepts retired codes, so it stays. The manual now names it.
