# A rollback of every trusted disk went unnoticed

**Found by** a model tester, and listed before as a limit.

**How it showed.** The store, the coordinators and the authority went back together. 10 of 10 answers were gone and a revoked token worked, without a suspension.

**Cause.** Only those nodes kept watermarks. Sites had been rejected as witnesses, because one hospital could then suspend the network.

**Fix.** Sites keep encrypted receipts, which they cannot forge, and return them on each new stream. [The design](../store-confirmed-recovery.md#sites-as-witnesses) compares that with a vote of the sites. The lost answers stay lost.

**Test.** `TestReceiptReportsRollbackOfEveryWatermarkOnce`, `TestSitesReportRollbackOfEveryOtherDisk`.

**Cost.** A coordinator that writes sends three small messages a second, and makes up to three store reads for each new stream, one stream at a time.
