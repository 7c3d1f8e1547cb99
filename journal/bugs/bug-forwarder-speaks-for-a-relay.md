# A forwarder can speak for another relay (open)

**Found by** a review of the forwarding code, by a model.

**Symptom.** Above 64 coordinators, an entry believes a forwarder about which relay sent a message.

**Cause.** TLS ends at the forwarder, and messages are not signed.

**Fix.** None. The design trusts every coordinator to forward packets faithfully, and one that lies can already save any answer as an entry. Protecting this hop
alone would therefore protect no answer. Only signed packets would.

**Test.** `TestKnownIssueForwarderSpeaksForAnotherRelay` in `internal/coordinator/mesh`.
