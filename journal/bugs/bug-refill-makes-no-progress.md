# Two refills made no progress

Found by the `store` and `protocol` testers, both models.

**On a slow link.** At 3 Mbit/s an empty node received 381 MB of a 102 MB store and was no further. Up to 128 MiB of parts were requested at once, each with a timeout of 60 s, and one timeout discarded every unfinished file. An attempt now ends only if no part at all arrives for 60 s, and the next one uses half the connections. A puller whose copy has failed also no longer waits for the other peer's attempt before it copies the log.

**With many registers.** The list of all register keys was one reply. Above 32 MiB it closed the connection that also carries the log, every 2 s. The list now comes in pages from one session of the peer, at one more round trip for each 32,768 registers. The request's new field is optional, so an earlier peer still sends one list.

Tests: `TestCopyOfFilesOutlastsItsTimeoutWhilePartsArrive` and `TestSummaryListsEachRegisterInBoundedPages`. The simulation runs the pages with 2 entries each.
