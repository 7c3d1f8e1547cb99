# A former service read the packets of its own queries

**Found by** the `clients` and `operator` testers, both models. The holder of a per-user token, and that of an unlimited token under the first release, became auditors and got 200.

**Cause.** A per-user query is saved as `HOSPITAL/SUBJECT#USER`, which was not related to its holder. A method 1 record names no requester, and an unlimited token has no profile history.

**Fix.** The check removes the user, and compares every name in the auditor's JWT. The registry remembers who has had an unlimited or per-user clinician token,
and such an auditor gets no packets at all: another person's query with a profile that the service once submitted has the same packets.
A history for these tokens would need a store write for each of their profiles, and would still lack those from before the upgrade.

**Cost and limits.** Another auditor must read those. The holder of a token that an earlier release revoked is [known only from the log](bug-revoked-unlimited-token-forgotten.md).

**Tests.** `TestFormerServiceCannotReadOwnPackets` and `TestFormerServiceCannotReadPacketsOfItsProfile`.

## A history under an earlier subject

**Found by** the `core` fixer, a model, in an upgrade from the first release. That release names a person by `sub`, and later ones by `oid` for Entra ID with `api_audience`.
Such a clinician became an auditor, and got 200 for the packets of an own query. At the daily limit before the upgrade, the same person got 200 for a new profile after it.

**Cause.** Only the history under the current name was read. A change of `subject_claim` renames people in the same way.

**Fix.** The auditor's check reads the history of every name in the JWT, concurrently. The person now gets 403, and 120 independent auditors with various claims get 200 as before.

**Cost.** One store read for each name in an auditor's JWT, for each request for packets.

**Test.** `TestHistoryUnderAnEarlierSubjectWithholdsPackets`.

**Open.** The limit starts again under the new name, once: `TestKnownIssueChangedSubjectRenewsTheLimit`. The store has no link between the names, and a delegate learns only the current one.
Counting every name of a JWT would also join two people who share an `email`, and refuse their queries.
