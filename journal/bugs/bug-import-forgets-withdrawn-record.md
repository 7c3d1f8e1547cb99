# An import after a restore did not recognize a withdrawn patient

A model tester found two ways. In both, the import exited with 0, and packets counted the patient under a second id.

| how it showed | cause | fix |
|---|---|---|
| A paused site withdrew a patient, was restored, and imported before its start | The import compared only the published version and the last import with the store, and a withdrawal in a pause changes neither | It also refuses a disk that lacks one of the store's withdrawals |
| The same over the old `data_dir`, found by reading the code | The settings had the withdrawal, but only a rebuild recorded the patient's record | Every build records it from the previous version, before the ids are checked |
| The patient came with an import in a pause, which the restored disk lacked | The count of withdrawn patients was compared with the store's only after the loss of a head | It is also compared after the loss of an import |

After a lost import the site has no record of its patients. It notices a withdrawn id that has left the export, but not a second id beside it.

**Cost.** One pass over the previous version's patients in an import that follows an unapplied withdrawal. Not measured.

**Tests.** `TestImportAfterARestoreKnowsAWithdrawalFromAPause`, `TestImportThatReplacesALostOneChecksItsWithdrawnPatients`.
