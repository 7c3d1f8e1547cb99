# A former service read the packets of its own queries

**Found by** the `clients` and `operator` testers, both models. The holder of a per-user token, and that of an unlimited token under the first release, became auditors and got 200.

**Cause.** A per-user query is saved as `HOSPITAL/SUBJECT#USER`, which was not related to its holder. A method 1 record names no requester, and an unlimited token has no profile history.

**Fix.** The check removes the user, and compares every name in the auditor's JWT. The registry remembers who has had an unlimited or per-user clinician token,
and such an auditor gets no packets at all: another person's query with a profile that the service once submitted has the same packets.
A history for these tokens would need a store write for each of their profiles, and would still lack those from before the upgrade.

**Cost and limits.** Another auditor must read those. The holder of a token that an earlier release revoked is [known only from the log](bug-revoked-unlimited-token-forgotten.md).

**Tests.** `TestFormerServiceCannotReadOwnPackets` and `TestFormerServiceCannotReadPacketsOfItsProfile`.
