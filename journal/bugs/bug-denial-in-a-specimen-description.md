# A denial in a specimen's description was misread

Found by the `imports` tester, a model. ER negative in `Chest wall: no invasive carcinoma` or `DCIS, no evidence of invasive carcinoma` replaced the tumor's positive result, without a remark. `Breast cancer, no DCIS` was read as DCIS.

**Cause.** The words for a tumor and for DCIS matched inside their denials, a local denial was removed even if nothing else named a tumor, and every description had to be tumor or not.

**Fix.** Denials are removed before the diagnosis is read, and a description can be uncertain. Its result is then unread, with a note and a review card.

**Cost.** Of 40 further descriptions, 4 changed. `No residual carcinoma` is left out. `Lumpectomy, margins free of tumor`, `Resection, no metastasis` and `Breast cancer (DCIS)` are uncertain, although the first two probably contain tumor.

**Regression.** The same tester found that this fix read `Breast tumor excision: margins free of tumor` as benign, because a denial's subject could not follow a colon or exceed four words, and `Tumor bed, no residual DCIS` as the tumor.
`Breast Ca with DCIS` and `IMC with DCIS` were in situ. The first and the last two are the tumor again. The tumor bed, `Mastectomy: margins negative for carcinoma` and common benign diagnoses such as `Fibroadenoma` are uncertain.

**Open.** A benign diagnosis in unlisted words, such as `Gynecomastia`, counts as the tumor (`TestKnownIssueUnlistedBenignSpecimenCounts`). So does an unlisted denial, such as `negative for malignant cells` (`TestKnownIssueUnlistedTumorDenialCounts`). Requiring a word for a tumor would leave out `FFPE block` and most other descriptions.

**Test.** `TestDenialsInASpecimenDescription`.
