# The page's failover and its Match boxes

The `web` tester, a model, found three bugs.

- **Behind a load balancer, 8 of 10 pages could not fail over.** One coordinator sent the Content-Security-Policy, and another the list of origins. The document now carries the origins of its own policy, and its ETag covers them.
- **Sign out after a sign-in at another origin left the board list in the first origin's storage.** One origin cannot clear another's, so the drafts are removed when the browser leaves for that sign-in.
  The user must then load the list again. Carrying it in the URL would put names into the history.
- **The Match boxes showed the requested findings**, although the coordinator matches `BRCA wildtype` as both genes. They now follow the interpreted profile.

**Tests.** `TestPageListsTheOriginsThatItsPolicyAllows`, `TestSignInAtAnotherOriginLeavesNoListBehind`, `TestMatchBoxesShowTheMatchedFindings`.
