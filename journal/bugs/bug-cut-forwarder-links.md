# Two cut links to forwarders hid a healthy site

**Found by** the `core` tester of links and partitions, a model.

**Symptom.** With 66 coordinators, an entry that lost its links to two forwarders listed a site of a third region as `offline`, and saved escalations.

**Cause.** A relay opened its channels through one forwarder, and moved only if its own link to that was silent.

**Fix.** An entry without a working channel to a relay asks it, once a second and through each other forwarder in turn, to open one there. The channel returns
to the relay's own forwarder with the link. A relay of the second release ignores the request. Counting such a site as shed was rejected: a region that is down
together with its forwarder looks the same, and would give 503 for good.

**Test.** `TestCutLinksToForwardersHideNoSite` in `internal/coordinator`, and `TestEntryReachesARelayWhileItsLinkToTheRelaysForwarderIsSilent` in its `mesh`.
