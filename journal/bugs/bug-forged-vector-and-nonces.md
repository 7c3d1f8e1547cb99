# A forged vector starts a recovery, and a resumed machine reuses TLS nonces (open)

**Found by** reading.

**The vector.** A node merges the vector of each request, and recovers if that names a later incarnation of itself. A compromised coordinator can so send every node into a recovery, again and again. No data is lost.
Nodes could refuse incarnations that they have not heard from a peer. But a claim can reach one node only, and clients then learn it first. The other nodes would refuse those clients until their next pull, and for as long as that link is cut,
which makes an outage of a tolerated fault. After a rollback, the clients' vectors are also what ends the lost ballots.
The refusal would protect nothing either: a coordinator must be able to report a rollback, which suspends the whole API. The remedy for both is `network revoke`. `TestKnownIssueForgedVectorStartsARecovery` shows it.

**The nonces.** A TLS record's nonce follows from the connection's key and sequence number, and a snapshot holds both. A process can be resumed between its last check and its write, so no check in it can prevent the reuse.
Only a cipher that tolerates a repeated nonce would, and TLS 1.3 in Go has none. A second layer of encryption would protect the payload, but not TLS's authentication key. This needs an attacker who recorded both runs.
The manual forbids memory snapshots. `TestKnownIssueResumedMachineReusesNonces` stands in for one by two runs with equal randomness and clocks, and recovers a payload from their records.
