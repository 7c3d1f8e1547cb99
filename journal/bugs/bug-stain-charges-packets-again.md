# The first build after the upgrade charged packets with a stained patient again

The `site` tester, a model, found it. With `CD117 positive` in the export, the first import or rebuild after the upgrade gave the packet for `GIST` a new id with the same counts, and charged it again. So did a second targeted variant.

**Cause.** Such a row leaves some packets. The build gave it another fingerprint, in the belief that the guard would otherwise overlook the change, and a row has one fingerprint for all profiles.

**Fix.** The belief was wrong. The guard decides on every matched set by its hash, also if all its rows are old, as after a withdrawal or a new alias. So the rows keep their fingerprints of evidence format 3.
Only the version that answers list relied on them: a profile can now fall back to an older release, so a table counts such rows, and a new count raises that version. Comparing the rows' criteria instead also raised it at the first release's migration.

**Cost.** One field of evidence format 4. A packet that does lose or gain such a course is a new one, and is charged.

**Tests.** `TestNewMatchingRulesKeepTheDistanceAndPaidPackets` compares the patients of all pairs of packets in 30 random histories. Also `TestStainKeepsPacketsWithoutItsGene`.
