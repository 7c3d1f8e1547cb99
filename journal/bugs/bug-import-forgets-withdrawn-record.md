# An import did not recognize a withdrawn patient

A model tester found three ways. In each, the import exited with 0, and packets counted the patient under a second id.

| how it showed | cause | fix |
|---|---|---|
| A paused site withdrew a patient, was restored, and imported before its start | The import compared only the published version and the last import with the store, and a withdrawal in a pause changes neither | It also refuses a disk that lacks one of the store's withdrawals |
| The same over the old `data_dir`, found by reading the code | The settings had the withdrawal, but only a rebuild recorded the patient's record | Every build records it from the previous version, before the ids are checked |
| The patient came with an import in a pause, which the restored disk lacked | The count of withdrawn patients was compared with the store's only after the loss of a head | It is also compared after the loss of an import |
| Without a fault: the withdrawn id and its copy arrived in one export | The ids were checked against the stored records only | They are also checked against the withdrawn patients' records in the export |

After a lost import the site has no record of its patients. It notices a withdrawn id that has left the export, but not a second id beside it.

**Open.** Only new ids are compared, so a copy that was imported before the site knew of the withdrawal counts. An old disk image that imports without the store gets there too.
Comparing all ids would stop every later import for a pair that the hospital has confirmed, unless the version stored those pairs. That was not built. Test: `TestKnownIssueEarlierCopyOfAWithdrawnPatientCounts`.
While the withdrawn id is exported, only an equal record counts as a copy, so a second id with a further course counts too. A model tester confirmed that with `site import`.
A test for a superset would also stop imports for unrelated patients with longer records, and was not tried. Test: `TestKnownIssueExtendedCopyOfAWithdrawnPatientCounts`.

**Cost.** One pass over the previous version's patients in an import that follows an unapplied withdrawal. Not measured.

**Tests.** `TestImportAfterARestoreKnowsAWithdrawalFromAPause`, `TestImportThatReplacesALostOneChecksItsWithdrawnPatients`, `TestImportRefusesACopyThatArrivesWithItsWithdrawnID`.
