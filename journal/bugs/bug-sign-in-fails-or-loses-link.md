# A sign-in failed or lost its link

The `clients` tester, a model, found that two tabs could not sign in at once, that a sign-in through `public_url` lost the link, and that a sign-in after a failover went to the failed coordinator.
All tabs shared one cookie, the link was kept in the first origin's storage, and the sign-in address was relative to the page.

From network version 3, the cookie's name holds the sign-in's state. A sign-in at another origin starts at that origin's page, with the link in the fragment, which no server or provider sees.
The `review` tester, a model, found that `/v1/failover` and the page's policy kept the coordinators of the start. Both now follow the network file.

Cost: one more page load for a sign-in at another origin. Unsent input stays in the first origin's storage.

Tests: `TestOverlappingSignInsBothSucceed` and `TestFailoverFollowsTheNetworkFile` in `internal/coordinator/api`, and `TestSignInAfterFailoverKeepsTheLink` in `internal/coordinator/web`.
