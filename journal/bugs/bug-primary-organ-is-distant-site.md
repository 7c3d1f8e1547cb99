# The primary organ was read as a distant site

Found by the last tester of the `imports` fixes, a model. A stage IIIA Condition named "Adenocarcinoma of lung metastatic to mediastinal lymph nodes" lost its stage without a note.

`findSpread` searched the whole name for organs, including the primary site and denied phrases such as "no distant metastasis". It now first removes those and the nodal status. The cost was not measured.

A later tester of the `imports` fixes, a model, found that "Lung adenocarcinoma with nodal metastases and renal metastases" kept stage III: a nodal mention hid each site outside the list of organs. Each listed metastasis is now examined separately, and one without a regional site is distant. The cost was not measured.

Test: `TestOnlySitesOfMetastasisAreDistant`.
