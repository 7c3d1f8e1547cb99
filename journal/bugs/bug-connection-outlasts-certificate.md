# A connection outlasted its certificate

**Found by** reading. The expiry was checked only at the handshake, so a node that could no longer renew stayed in the network for as long as its connections lasted.

**Fix.** The check that closes revoked peers' connections every 5 s also closes those whose certificate has expired. A healthy node's connection can be older than its renewed certificate, and losing all at once
would forfeit its leases or reserved budget. So each connection closes at its own random time within 10 minutes after the expiry.

**Cost.** A connection that lasts for 60 to 90 days is opened once more.

**Test.** `TestConnectionsOfAnExpiredCertificateCloseAtDifferentTimes`.
