# A second restore renews part of a requester's share (open)

**Found by** the `site` tester, a model. A requester spent 200 points within one block. The site was killed and restored, 32 others spent 20 points each, and the same backup was restored again.
The requester then received 2,700 points of a share of 2,500. The site's limit held.

**Cause.** After the first restore the requester's [rank](bug-forfeits-displace-a-requester.md) is that of the last swap, so lower spenders displace them from the register. Only the checkpoint then has their total, and the second restore replaces it.

**Tried.** Ranking by the reserved total if the journal is behind the register. In the ledger's test fixture, with a share of 800, it fixed this case. But a backup from after the last swap still gave 840 points,
and forfeits displaced the highest spender again: 940 points instead of 660. It was rejected.

**Test.** `TestKnownIssueSecondRestoreRenewsAShare`.
