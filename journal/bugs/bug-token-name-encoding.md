# One token with a name that is not UTF-8 stopped the API

**Found by** the `review` tester, a model. `token issue` with a hospital name in Windows-1251 exited with 0. Five seconds later every coordinator
gave 503 to every token, and no `token` command could read the registry.

**Cause.** Invalid bytes passed as printable. JSON stored each as U+FFFD, which made the name too long, and one invalid record failed the whole registry.

**Fix.** `token issue` and `token block` refuse such a name before they write. An invalid record disables only its own token: `token list` warns of it,
and `token revoke` removes it. A store that holds one works as soon as its coordinators run this release. The roster and the requesters' histories
already confined an unreadable entry to its owner. The fix has no cost.

**Tests.** `TestNameInAnotherEncodingIsRefused` and `TestUnusableRecordDisablesOnlyItsToken`.
