# A consultation advised waiting for sites that had returned

**Found by** a model tester. Beside an `unchanged` follow-up, the text and the cautions still said "Ask again once the sites are back."

**Cause.** Only a pending or changed follow-up removed that sentence.

**Fix.** After an unchanged one, the advice says that a follow-up is not broadened, so asking again may find more. Removing the advice would have hidden that.

**Test.** `TestAdviceWaitsForNoSiteAfterAnUnchangedFollowUp`.
