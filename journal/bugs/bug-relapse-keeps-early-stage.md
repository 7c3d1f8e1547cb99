# A relapse kept its early stage

The `clients` and `imports` testers, both models, found it. With stage II in one Condition and stage IV in a later one, courses and cards had stage
II. So did a metastasis that was coded C50.911 and C79.51. A grade "2" in `Condition.stage` was stage II.

**Cause.** A tumor kept the earliest stage of its Conditions, without a date, and only if no Observation had one. A Condition was a cancer or a
metastasis, never both.

**Fix.** Conditions and Observations give one dated list of stages per tumor. Codes, names and `clinicalStatus` of a cancer can also state a
metastasis or relapse, after which a stage below IV is unknown. A stage that visits repeat does not become newer. More courses have an unknown stage.

**Test.** `TestStageFollowsItsDates`.
