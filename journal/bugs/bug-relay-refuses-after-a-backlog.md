# A relay refused every query, 32,768 queries after a site's backlog

**Found by** the `record` tester, a model, with 400 sites at 200 queries a second. After 234 s nearly every query got 503, and six regions stayed shed with every node healthy.
Four sites with brief pauses repeated it in 3 of 3 runs. The second release did not have the bug; fe8a2a6 introduced it.

**Cause.** A second-path request to a site with a backlog ends before its deadline. Only the deadline and the last reply emptied a scatter's slot, whereas `Tick` freed any scatter without pending sites.
The reused scatter had another id, so nothing emptied the old slot. When the ids wrapped around to it, the relay took itself for full until its restart.

**Fix.** The slot is also emptied under the condition that frees the scatter.

**Test.** `TestRelayServesAfterTheScatterIDsOfABacklogWrapAround`.
