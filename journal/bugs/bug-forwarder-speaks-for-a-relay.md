# A forwarder can speak for another relay

**Found by** a review of the forwarding code, by a model.

**Symptom.** Above 64 coordinators, an entry believes a forwarder about which relay sent a message.

**Cause.** TLS ends at the forwarder, and messages are not signed.

**Fix.** The [entry tier](../entry-tier.md) replaced the forwarders. An entry has its own TLS connection to each relay, so no coordinator carries another's replies.
A compromised entry can still save any answer to the queries that it takes.

**Test.** `TestCoordinatorThatCallsItselfAnEntryGetsNoRequest` in `internal/coordinator/mesh` covers the new way to attract queries.
