# A logged block with a carriage return stopped `token resume`

**Found by** the `ops` tester, a model. The earlier release had accepted and enforced a block from a CRLF list. After an upgrade and a restore, every `token resume` failed, so the API stayed suspended.

**Cause.** The replay of the administration log applied the check for printable names that new blocks get, and stopped at the first error.

**Fix.** A logged block is repeated as it was given, because skipping it would return access to that person. An entry that can name no token or requester is reported with the log's name, and skipped. The fix has no cost.

**Test.** `TestReplayRepeatsUnprintableBlocksAndSkipsInvalidEntries`.
