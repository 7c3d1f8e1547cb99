# The holder of an unlimited token that an earlier release revoked read packets

**Found by** the `manual` tester, a model. After the upgrade, such a requester became an auditor and got 200 for the packets of others' queries, against the [rule](bug-auditor-reads-own-packets.md) for former holders.

**Cause.** The registry learns the holders from its own tokens, and af72ff6 deletes a revoked one.

**Fix.** `raise-version`, and `token issue` for an auditor, add the holders that `administration.log` names. The latter also covers those that a restore of the store has lost.
A token that both the registry and the log lack has left no record of its holder.

**Test.** `TestUnlimitedTokensOfAnEarlierReleaseAreRemembered`.

**Open.** The first release has no log, keeps only the id of a revoked token, and saves no requester with an answer. In an upgrade of real processes, the holder of an unlimited token that it had revoked
became an auditor and read the packets of an own query: `TestKnownIssueFirstReleaseServiceReadsOwnPackets`. No coordinator can tell that auditor from another, and refusing them all would stop the audit of earlier answers.
In the same upgrade, the first release's issued tokens kept their limits under four kinds of spelling, and every block and revocation held.

**Why no rule separates them.** Take two networks of the first release: in one, `north/a` held the unlimited token and sent the queries, and in the other `north/b`. Once the token is removed, their stores, registries and logs
differ only in a random token id. A later release therefore treats the auditor `north/a` alike in both, although it must refuse in the first and should allow in the second.
Refusing only the auditors of the answer's own hospital was rejected on paper: the same packets are in another hospital's answer for that profile, and a network with one hospital name could audit no earlier answer.
