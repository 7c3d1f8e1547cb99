# CDS Hooks dropped or misjudged prior drugs

Model testers found that a failed osimertinib left no trace if its name, date or reason was unread, or behind an old open order; that FOLFIRI after FOLFOX was asked as untreated; and that adjuvant administrations and neoadjuvant drugs were sent as failed.

**Cause.** `listPriorDrugs` skipped what it could not use, let an open order last until today, dropped every partner of a continued drug, and read the setting of each dose alone.

**Fix.** `readHistory` gives each medication one of four results: prior therapy, review, a warning in the summary, or a line with the reason. A stop for no response always counts. An open order ends with its administrations or a later regimen, a selection that adds a drug replaces the omitted partners, and a dose inherits the setting of its drug. The draft order's own setting is sent, and an abbreviated drug gives a card.

**Test.** `TestPriorTherapiesFollowTheRegimens`, `TestCardNamesEachMedicationThatIsNoPriorTherapy` and `TestSelectedOrderGivesItsSettingOrAnUnknownDrugCard`.
