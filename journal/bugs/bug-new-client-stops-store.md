# A client's new connection took healthy store nodes out of service

Found by the `network` and `core` testers, both models. After a partition of 7 s had healed, the store stopped voting for up to 4 s. With the links between store nodes cut, one `token list` stopped a store that was serving every coordinator.

A new connection may mean that the node resumed from a memory snapshot, so the node probes its peers first. If they were silent for 2 s it began a recovery, which needs those same peers.

For a client's connection the node now only refuses that connection's requests, and keeps probing. Earlier connections are still served, which is as safe as it was before the new one arrived. A new connection to a peer still starts the recovery. While the links are cut, a command or a restarted coordinator still gets no service.

Test: `TestNewClientDoesNotStopNodeThatReachesNoPeer`.
