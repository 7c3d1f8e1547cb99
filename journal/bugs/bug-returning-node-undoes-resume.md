# A node that returned after `token resume` replaced later tokens

**Found by** a model tester.

**How it showed.** Two of three disks went back and started under `--recover-without`. The coordinators started afterwards, and their watermarks suspended the API.
The operator resumed and issued 12 tokens. When the third node returned, 2 to 4 of those got 401, and the API was suspended a second time. The earlier release lost 2 of them without a suspension.

**Cause.** A loss that a cold start reports begins a generation, which makes the absent disk foreign. A loss that a client reports later begins none, so the absent disk was merged, and its higher register versions won.

**Fix.** A voting node treats a peer as foreign if the peer's marks refute a presumption whose loss a client has reported. The peer refills, and adds only its answers.

**Still open.** The disk is merged as before if the whole store restarts before or with its return. A second recovery replaces the presumptions, and a recovering node may need the disk.
Treating every silent member with a lower restore version as foreign was rejected on paper: a member that is refilling looks the same, and a page from the earlier release has no such version.

**Test.** `TestNodeThatReturnsAfterAReportedLossAddsOnlyItsAnswers`; `TestKnownIssueReturningNodeReplacesLaterRegisters` for the open case.

**Cost.** The returning node copies the whole store instead of the difference. A node of the earlier release quarantines its disk without adding the answers.
