# A node that returned after `token resume` replaced later tokens

**Found by** a model tester.

**How it showed.** Two of three disks went back and started under `--recover-without`. The coordinators started afterwards, and their watermarks suspended the API.
The operator resumed and issued 12 tokens. When the third node returned, 2 to 4 of those got 401, and the API was suspended a second time. The earlier release lost 2 of them without a suspension.

**Cause.** A loss that a cold start reports begins a generation, which makes the absent disk foreign. A loss that a client reports later begins none, so the absent disk was merged, and its higher register versions won.

**First fix.** A voting node treated a peer as foreign if the peer's marks refuted a presumption whose loss a client had reported. The disk was still merged if the whole store restarted
before or with its return: a second recovery replaced the presumptions, and a recovering node did not apply the rule.

**Fix.** The client's report stores the presumptions as an *abandonment* in the disk's history, which peers copy before any record. The test that keeps generations apart also applies it,
so it holds at every node, in every state and after any restart. The excluded node refills, without waiting for its peers to vote, and adds only its answers. [The options](../store-abandoned-histories.md).
Treating every silent member with a lower restore version as foreign was rejected on paper: a member that is refilling looks the same, and a page from the earlier release has no such version.

**Test.** `TestNodeThatReturnsAfterAReportedLossAddsOnlyItsAnswers`; `TestReturningNodeReplacesNoLaterRegister` for six further orders; `TestSimulationWithReportedLosses`.

**Cost.** The returning node copies the whole store instead of the difference. A node of the earlier release quarantines its disk without adding the answers.
