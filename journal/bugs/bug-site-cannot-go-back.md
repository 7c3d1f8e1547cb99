# A site could not go back before `raise-version`

Found by the second `site` tester, a model. After a crash, a restore, a withdrawal or an import under the new binary, the previous release refused the ledger or called the evidence corrupt, although the network's version was still 2.

Two fixes had changed formats without waiting for the network's version: a forfeit was a ledger frame without an event, and evidence files had the header of format 4.

The checkpoint now has its own file, `checkpoint.cbor`, so the ledger's frames are those of the previous release. Format 4 only adds gob fields, which that release skips, so it is written under the header of format 3 until the network's version is 3.
No fix is lost while the new binary runs. A version that the previous release builds lacks the added fields, such as the aliases, until the next import. The checkpoint costs a file replacement after a forfeit instead of one fsync; that was not measured.

The checkpoint no longer syncs the journal, and the ledger's simulation now checks at each send that the packet's record is durable. It detects the injected lack of a sync at the start in 12 of its original 500 schedules.

Tests: `TestForfeitSurvivesARestoreOfTheStore`, `TestPreviousReleaseReadsTheHeaderAtNetworkVersion2`.
