# The holder of an unlimited token that an earlier release revoked read packets

**Found by** the `manual` tester, a model. After the upgrade, such a requester became an auditor and got 200 for the packets of others' queries, against the [rule](bug-auditor-reads-own-packets.md) for former holders.

**Cause.** The registry learns the holders from its own tokens, and af72ff6 deletes a revoked one.

**Fix.** `raise-version`, and `token issue` for an auditor, add the holders that `administration.log` names. The latter also covers those that a restore of the store has lost.
A token that both the registry and the log lack has left no record of its holder.

**Test.** `TestUnlimitedTokensOfAnEarlierReleaseAreRemembered`.
