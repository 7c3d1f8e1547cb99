# A backup from before the last import does not serve

**Open: a limit of the fault model without the export, and a known issue with it.** A model tester restored such a backup after the loss of a disk. The site answered nothing, also after the same import.

**Without the export there is no fix.** The guard must know which patients each sent packet held. Only the lost disk had that, and it may not leave the hospital.
Take any set of patients that the restored site might send for a profile. The lost export may have had that set with one patient replaced by another with the same record. The backup, the store and all saved answers are the same in that history,
and the new packet is then two patients away from a sent one. So no packet is safe. Replaying only the backup's paid packets is safe for the guard, but counts the patients whom the lost import removed.

**The attempt: repeat the import.** A rebuild is repeated from a log, and an equal digest proves it. I tried the same for an import: 10 and 10 patients, a backup, some queries, an import of 11 and 11, a restore and that import again.

| groups asked between the backup and the import | patients in the lost version's two packets | the repeated import has its digest |
|---|---|---|
| none | 11 and 11 | no |
| the first | 10 and 11 | no |
| both | 10 and 10 | no |

The backup and the export are equal in all three, and the sent packets differ, because an import forgets the packets that were never sent. A site that assumed one row would, in another, send a packet one patient away from an earlier one.
So those two files do not determine the history.

**What could work.** The store could hold the ids of all sent packets at each import, with the rebuild log that precedes it, and the site could repeat the import under that day's date and mapping. It helps only a hospital that has kept the exact export and no backup, and was not built.
An import that overwrites the last backup's file would replace a file that nobody named. `site refresh` backs up after each import.

A smaller design was rejected by its measured cost. An import that never forgets unsent packets would follow from the backup and the export, but [keeping even one version's a year costs up to 6 points of retention](../guard-erosion.md).

**Tests.** `TestFaultModelBackupFromBeforeTheLastImportDoesNotServe`, `TestKnownIssueRepeatedImportDoesNotRecoverTheHistory`.
