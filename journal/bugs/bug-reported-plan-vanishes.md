# A reported medication in US Core's form vanished

Found by a model tester. A MedicationRequest with `reportedBoolean` and the intent `plan` reached neither a card nor a line.

Every plan was void, and void records were listed nowhere. A reported plan is now a reported dose. Other void records of anticancer drugs are listed with their reason, and an ended plan without a dose gives `Check the chart`.

Test: `TestResourceIsReadWithItsRelatedOnes`, `TestCardNamesEachMedicationThatIsNoPriorTherapy`.
