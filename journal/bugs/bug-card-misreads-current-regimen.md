# A megestrol order or a remission changed the current regimen of a card

Found by a model tester. An unselected draft of megestrol made the current partners failed. The status "No evidence of disease" gave a warning that the drug can have failed.

Every draft counted as an added drug, and only two trends excluded a progression. A new drug with another use in the cancer type is now ignored, and a remission excludes a progression.

Test: `TestDraftOrderWithAnotherUseReplacesNoPartner` and `TestReplacedOrProgressingDrugIsNoCurrentRegimen`.
