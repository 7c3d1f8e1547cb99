# A store node that could not vote looked healthy

Found by the `operator` and `store` testers, both models. `status --check` passed while a node accepted connections and could not recover, because the probe had no field for that. It has one now, and a recovering node is a problem.

Both copies of a cloned node were ready after a pause of one, because a peer's refusal counted only during a recovery. It now makes any process unready.

Tests: `TestRecoveringStoreNodeIsAProblem` and `TestVotingProcessIsUnreadyOnceItsPeersServeAnother`.
