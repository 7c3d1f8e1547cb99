# A card suggested the drug that had just failed

Found by a model tester. At cycle 2 of chemotherapy after osimertinib, and for FOLFIRI with only fluorouracil newly selected, the failed drug was the "current regimen".

A partner only had to end within 28 days of the selected drug's last dose. Unselected drafts, disease statuses and the stop reason "progression" were not read. A partner must now have begun with the regimen's latest drug or been given since, all drafts form the selection, and a progression marks the drugs that it covers as failed. An overlap that rests only on an open order gives `Check the chart`.

The first attempt took the latest start of any recent drug for the regimen's start. A drug that began after the selected one's last dose then made its partners failed, which `TestQueryHasThePriorDrugs` showed.

Test: `TestReplacedOrProgressingDrugIsNoCurrentRegimen`, `TestUnselectedDraftOrderBelongsToTheRegimen`.
