# A coordinator of the earlier release stayed ready after the version was raised

**Found by** a model tester.

**Symptom.** It had been down during `raise-version --force`. After its return it listed every site as `invalid_reply`, and saved the escalations.

**Cause.** It refused the new network file and kept its version, and its peers accepted the earlier protocol at any network version.

**Fix.** Every node closes and refuses the connections whose protocol is below the network's version. The outdated node then has no store, and saves nothing.

**Test.** `TestPeerOfAnEarlierNetworkVersionIsRefused` in `internal/node`.
