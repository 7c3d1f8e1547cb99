# Above `second_path_rate`, one broken link of a healthy site saved escalations

**Found by** the `core` tester of links and partitions, a model.

**Symptom.** At 800 queries/s, with one link of a site cut or delayed by 1.1 s each way, most queries that needed it saved an escalation. Its other relay had a
working stream.

**Cause.** Without spare credit a site is asked on one path, and another was tried only if the relay itself did not respond.

**Fix.** A relay's presence lists the streams that have been silent for 1 s. A waiting query asks such a site through one more relay.

Three other rules failed tests. Hedging for every late stream overloaded slow sites. Counting the site as shed gave 503 for a paused site in
networks of slow sites. And taking the request from the retry budget left 2 of 100 queries without it when every query needed the site.

**Test.** `TestSiteWithOneSilentLinkIsHeardWithoutSpareCredit` in `internal/coordinator`.
