# Unpaid sections changed answers without a sign

**Found by** a model tester. A requester at 60% of their share got the opposite leader from a colleague, at a coverage of 1, because the sites left out their counts by cancer type. Unpaid counts at 6 months lifted the rule on survival alone. A stall of the store of 0.8 s did the same at sites that had spent nothing.

**Cause.** Every section was optional, and a packet did not say that it lacked one.

**Fix.** The request names the sections that the query needs. A site pays for those like its totals, waits for the store, and otherwise lists them in `unpaid_sections`. Such a packet counts as unsent. Other blocks are listed too, and count for the flag.

**Cost.** Needed blocks are paid for up to 75 to 100% of the limit instead of 50%, and up to the requester's whole share. A query that cannot get them escalates. It needs network version 5.

**Tests.** `TestNeededSectionsArePaidLikeTheTotalOrMarked`, `TestOutdatedPacketMarksTheNeededSections` and `TestUnsentEvidenceChangesNoAnswerSilently`.
