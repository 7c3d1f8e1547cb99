# A large packet was an invalid reply

**Found by** a model tester. The packet by regimen of a site with 60,000 patients, with 8 blocks and the earlier section, was listed as `invalid_reply`, and an escalation was saved.

**Cause.** A relay truncated replies at 4,096 bytes, a limit from before the sections.

**Fix.** The limit is `evidence.MaxReplyBytes`, beside the encoding, and exceeds the largest valid reply.

**Cost.** A faulty site can make a relay forward 64 KiB for a request.

**Tests.** `TestLargestReplyIsWithinTheLimit`.
