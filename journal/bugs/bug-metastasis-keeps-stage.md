# An early stage survived a metastasis

Found by the `imports` tester, a model. Lung cancer kept stage III beside a liver metastasis. "Metastasized to liver and lymph nodes" and "Recurrent breast cancer" kept stage II.

**Cause.** The ovary's exception applied to every cancer, the word "node" cancelled any site, and a relapse in the name of a first Condition was ignored.

**Fix.** The exception needs a cancer and a site that stage III includes. Nodes count as regional only if they are the only site. A corrected stage IV, a denied metastasis and a pathologic stage without a value no longer make the stage unknown. The time cost was not measured.

**Tests.** TestStageFollowsItsDates.
