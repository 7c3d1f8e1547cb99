# `oncopool_configured_store_nodes` kept its value from the start

**Found by** the `review` tester, a model.

**Symptom.** After a growth from 3 to 5 store nodes the gauge stayed 3, so the alert missed the loss of both new nodes.

**Cause.** It was set once.

**Fix.** It follows each applied network file.

**Test.** `TestStoreCountFollowsTheNetworkFile` in `internal/node`.
