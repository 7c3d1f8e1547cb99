# Coordinators that had not enrolled became forwarders and standbys

**Found by** the tester of the core under load, a model.

**Symptom.** With 22 regions, `network add-coordinator` for each region stopped every query about 35 s later. In a small network, a pending coordinator in the
backup region made the loss of a region's coordinators save escalations for 11 s.

**Cause.** The default forwarders were each region's last coordinator, and pending ones counted towards the 64. A site chose its standby by hash, and dialed
another only after its own region's streams had closed.

**Fix.** From network version 3, pending coordinators do not count, and a region's second coordinator forwards, so a third that has enrolled but does not run
yet changes nothing. A site dials the rest of the backup region whenever its standby has no stream, which covers maintenance too. The page's failover list omits
pending coordinators. The cost is one more connection per site meanwhile.

**Test.** `TestAddedCoordinatorsChangeNoForwarder` in `internal/platform/config`, and `TestSiteReplacesAnUnreachableStandby` in `internal/site`.
