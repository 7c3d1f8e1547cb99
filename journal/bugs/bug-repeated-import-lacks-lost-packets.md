# After a restore of both a site and the store, the guard lacks the lost packets (open)

- **Found by** a model tester, with separate processes. The site and the store were backed up at a packet of 40 patients, and restored after further imports.

  | lost imports, by the profile's patients | packet sent | imports after the restore | packet sent |
  |---|---|---|---|
  | 43 | 43 | 43, 44 | 43 |
  | 43 | 43 | 44 | **44** |
  | 43, 44 | 44 | 43, 44, 45 | **43** |

- **Cause.** The history of the lost versions is only in their files. In the last row, the lost import had dropped the unsent packet of 43. The repeated one cannot prove that it was unsent, and keeps it.
- **Not fixed.** Neither restored disk has a record of the lost packets, or of which import pruned. Never pruning would close the last row, at the cost of the omitted patients that pruning saves. The manual now asks for the same exports in their order.
- **Test.** `TestKnownIssueRepeatedImportLacksThePacketsOfAPrunedOne`.
