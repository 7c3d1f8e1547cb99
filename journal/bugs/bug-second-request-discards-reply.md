# A second request discarded the first reply

**Found by** a model tester. A site replayed a packet, was asked again, and refused for the requester's share. An escalation was saved, which the attestation contradicted. `TestUnsentEvidenceChangesNoAnswerSilently` found the same for withheld packets, whose refusals failed the site coverage.

**Cause.** The gather replaced the reply by "late" and never restored it.

**Fix.** A packet stays unless a better one arrives, and a refusal restores a withheld packet.

**Cost.** None measured.

**Tests.** `TestOutdatedPacketStaysUnlessAFurtherRequestBringsABetterOne`, `TestShedFurtherRequestSavesNoEscalation` and `TestRefusalOfAFurtherRequestKeepsTheWithheldPacket`.
