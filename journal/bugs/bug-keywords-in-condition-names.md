# A denied metastasis removed the stage

Found by the imports tester, a model. "No CT evidence of metastases" and "Liver cyst, not metastasis" removed stage II without a note, and so did a preliminary cM1 that a cM0 corrected.
"Peritoneal implants" and "Recurrent disease" left the stage.

A mention was a spread unless a listed denial stood beside it. Now a clause is denied only if it is nothing but a denial of a spread, and the rest states one only if every word is listed
or the diagnosis grammar reads it. Otherwise the spread is unclear: it makes a lower stage unknown, with a note or a review card, and dates no relapse. M0 is kept, and replaces or contradicts the M1 of its workup.

The cost: a true metastasis with an unlisted word, such as a drug, no longer ends an adjuvant setting.
Tests: `TestSpreadIsStatedDeniedOrReported`, `TestStageFollowsCategoriesAndFIGO`, `TestUnclearSpreadGivesAReviewCardOnlyBelowStageFour`.

That fix counted "recurrence" only beside a cancer or a common site, so "Bronchial stump recurrence" left the stage without a note. The default is now reversed: a recurrence or relapse is an unclear spread
unless its ICD code or its subject is another disease. A gap in the list of those diseases costs a note and the stage, and gives no wrong stage. The adjective "recurrent" is too common
in problem lists for that, and needs a word for a tumor. Test: `TestRelapseUnderAnUnlistedNameIsReported`.

The corpus tester, a model, found more names that left the stage: "Pleural effusion, malignant", "Mets, liver", and "Brain metastases - surveillance", whose last word was taken for a doubt.
After a comma or a dash, such a word of care now leaves the spread unclear. "Bone metastases due to cancer" made a second primary cancer; a name without a site no longer does
(`TestMetastasisBelongsToThePrimaryThatItNames`).
